package s3

import (
	"time"

	"github.com/valyala/fasthttp"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/sigv4"
)

// setExpirationHeader reports when a lifecycle rule expires the request's tile, unless a legal hold prevents that.
// Only an administrator gets the ID of the rule, as in clustermap.Map.RestrictBuckets.
func (r *request) setExpirationHeader(modifiedAt time.Time) {
	cachedMap := r.server.credentials.maps.GetMap()
	if cachedMap == nil {
		return
	}
	rule, expiresAt := clustermap.FindExpiringRule(cachedMap.Buckets[r.bucket].Lifecycle, r.key, modifiedAt)
	if rule == nil || cachedMap.LegalHolds.Find(r.bucket, r.key) != nil {
		return
	}
	if retainedUntil := modifiedAt.Add(cachedMap.Buckets[r.bucket].Policy.Retention); retainedUntil.After(modifiedAt) && retainedUntil.After(expiresAt) {
		expiresAt = retainedUntil
	}
	r.scratch = fasthttp.AppendHTTPDate(append(r.scratch[:0], `expiry-date="`...), expiresAt)
	r.scratch = append(r.scratch, `", rule-id="`...)
	if !r.isSignedByURL() && r.scope.Allows(clustermap.VerbAdmin, r.bucket, r.key) {
		r.scratch = sigv4.AppendEscapedPath(r.scratch, rule.ID)
	}
	r.scratch = append(r.scratch, '"')
	r.exchange.Response.Header.SetBytesV("x-amz-expiration", r.scratch)
}
