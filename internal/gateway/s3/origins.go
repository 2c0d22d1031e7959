package s3

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

const originsParameter = "origins"

// listOrigins tells a follower what the directory that it copies is itself a backup of. See docs/internals/second-site.md.
func (r *request) listOrigins() error {
	prefix := r.Query.Get("prefix")
	if err := r.checkScope(clustermap.VerbList, r.bucket, prefix); err != nil {
		return err
	}
	origins, err := r.server.store.ListOrigins(r.connection.ctx, r.bucket, prefix)
	if err != nil {
		return err
	}
	return r.writeJSON(protocol.OriginList{Origins: origins})
}
