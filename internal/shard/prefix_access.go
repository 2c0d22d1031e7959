package shard

import (
	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
)

// checkPrefixAccess is checkAccess for every key that starts with prefix.
func (c caller) checkPrefixAccess(verb clustermap.Verb, bucket, prefix string, routingKey tile.RoutingKey) error {
	if err := c.checkAccess(verb, bucket, prefix, routingKey); err != nil || c.accessKey == "" {
		return err
	}
	if credential := c.clusterMap.Credentials[c.accessKey]; !credential.AllowsPrefix(verb, bucket, prefix) {
		return protocol.NewError(protocol.StatusDenied, "access key %q may not %s the longer names that start with this prefix in bucket %q", c.accessKey, verb, bucket)
	}
	return nil
}
