package s3

import (
	"net/http"

	"stripeseal/internal/cluster/clustermap"
)

// fencePrefixParameter has the prefix as its value, which every kind of signature covers. See docs/python.md.
const fencePrefixParameter = "fence-prefix"

// fencePrefix stops the puts under a prefix that have an earlier ticket. It changes no tile, so a legal hold does not
// refuse it, and a writer without the verb delete may send it before it fills an empty directory.
func (r *request) fencePrefix() error {
	prefix := r.Query.Get(fencePrefixParameter)
	if !r.scope.AllowsPrefix(clustermap.VerbWrite, r.bucket, prefix) &&
		!r.scope.AllowsPrefix(clustermap.VerbDelete, r.bucket, prefix) {
		return errOutOfScope
	}
	// A gateway of version 2.1 answers with the same status.
	if err := r.server.credentials.maps.GetMap().RequireLevel(clustermap.Level3, fencePrefixParameter); err != nil {
		return newError(http.StatusNotImplemented, "NotImplemented", "%v", err)
	}
	r.audit.hasRecordedTiles = true // The deletes that follow are audited.
	return r.setNoContent(r.server.store.FencePrefix(r.connection.ctx, r.bucket, prefix))
}
