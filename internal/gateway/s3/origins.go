package s3

import "stripeseal/internal/cluster/clustermap"

const originsParameter = "origins"

// listOrigins tells a follower what the directory that it copies is itself a backup of. See docs/internals/second-site.md.
func (r *request) listOrigins() error {
	prefix := r.Query.Get("prefix")
	if err := r.checkScope(clustermap.VerbList, r.bucket, prefix); err != nil {
		return err
	}
	list, err := r.server.store.ListOrigins(r.connection.ctx, r.bucket, prefix)
	if err != nil {
		return err
	}
	return r.writeJSON(list)
}
