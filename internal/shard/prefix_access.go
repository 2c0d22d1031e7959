package shard

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// checkPrefixAccess is checkAccess for every key that starts with prefix.
func (c caller) checkPrefixAccess(verb clustermap.Verb, bucket, prefix string, routingKey tile.RoutingKey) error {
	return chooseRefusal(c.checkRouting(bucket, routingKey), c.authorizePrefix(verb, bucket, prefix))
}

func (c caller) authorizePrefix(verb clustermap.Verb, bucket, prefix string) error {
	if c.accessKey == "" {
		return nil
	}
	if credential := c.clusterMap.Credentials[c.accessKey]; credential.AllowsPrefix(verb, bucket, prefix) {
		return nil
	}
	if err := c.authorize(verb, bucket, prefix); err != nil {
		return err
	}
	return protocol.NewError(protocol.StatusDenied, "access key %q may not %s the longer names that start with this prefix in bucket %q", c.accessKey, verb, bucket)
}

// checkPieceDelete denies a client's prefix delete of pieces that an object may refer to. With an undelete period it checks
// that of a node too, whose map may lack the period.
func (s *Service) checkPieceDelete(sender caller, bucket, prefix string) error {
	if !tile.IsObjectContent(bucket, prefix) || sender.accessKey == "" && s.Maps.GetMap().LegalHolds.GetPolicy(bucket).UndeletePeriod == 0 {
		return nil
	}
	switch areUnused, err := s.Objects.ArePiecesUnused(bucket, prefix); {
	case err != nil:
		return err
	case !areUnused:
		return protocol.NewError(protocol.StatusDenied, "a client may delete only the unused pieces of one closed upload")
	}
	return nil
}
