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

// checkReadRate charges the contents that request reads. Senders retry StatusOverloaded, which paces a batch.
func (s *Service) checkReadRate(sender caller, account readAccount, request *protocol.ReadRequest) error {
	if account.rate == 0 || request.IsInfoOnly || s.readRates.AdmitRead(sender.clusterMap, account.accessKey, len(request.Keys)) {
		return nil
	}
	status := protocol.StatusOverloaded
	if request.Origin.IsRefusable {
		status = protocol.StatusRateLimited
	}
	return protocol.NewError(status, "the credential has exceeded its read rate of %d tiles per second", account.rate)
}
