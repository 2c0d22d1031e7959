package shard

import (
	"cmp"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/stripe"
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

// chargeRate is the step that charges the contents of a read. Senders retry StatusOverloaded, which paces a batch.
func (c *readCall) chargeRate() error {
	request, account := &c.request, c.account
	if account.rate == 0 || request.IsInfoOnly {
		return nil
	}
	if !c.mayBlock {
		return errMustBlock
	}
	if c.leader.service.readRates.AdmitRead(c.sender.clusterMap, account.accessKey, len(request.Keys)) {
		return nil
	}
	status := protocol.StatusOverloaded
	if request.Origin.IsRefusable {
		status = protocol.StatusRateLimited
	}
	return protocol.NewError(status, "the credential has exceeded its read rate of %d tiles per second", account.rate)
}
