package shard

import (
	"cmp"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/transport/protocol"
)

// readAccount is the credential that is charged for a read.
type readAccount struct {
	accessKey string
	// rate is the credential's ReadRate.
	rate   int64
	reader stripe.Reader
}

// getReadAccount returns the sender's credential, or for a node that of its caller.
func (c caller) getReadAccount(origin protocol.ReadOrigin) readAccount {
	accessKey := cmp.Or(c.accessKey, origin.AccessKey)
	credential := c.clusterMap.Credentials[accessKey]
	if origin.IsBulk {
		credential.ReadClass = clustermap.ReadClassBulk
	}
	return readAccount{accessKey: accessKey, rate: credential.ReadRate, reader: stripe.NewReader(accessKey, credential.ReadClass)}
}

// grantsPerSecond divides a read rate into the largest number of keys that one request gets.
const grantsPerSecond = 10

// chargeRate is the step that charges the contents of a read. It defers the keys beyond one grant, so
// that a large batch neither exceeds the rate nor excludes other reads for long.
func (c *readCall) chargeRate() error {
	request, account := &c.request, c.account
	if account.rate == 0 || request.IsInfoOnly {
		return nil
	}
	if !c.mayBlock {
		return errMustBlock
	}
	grantedCount := min(len(request.Keys), int(max(account.rate/grantsPerSecond, 1)))
	if c.leader.service.readRates.AdmitRead(c.sender.clusterMap, account.accessKey, grantedCount) {
		for index := grantedCount; index < len(request.Keys); index++ {
			c.results[index].Outcome, c.states[index].isFinal = protocol.OutcomeDeferred, true
		}
		return nil
	}
	status := protocol.StatusOverloaded
	if request.Origin.IsRefusable {
		status = protocol.StatusRateLimited
	}
	return protocol.NewError(status, "the credential has exceeded its read rate of %d tiles per second", account.rate)
}
