package shard

import (
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// isUnverifiedExpiry reports whether request may be from a control leader of the first release, which
// takes a lifecycle rule's cutoff from its own clock alone.
func isUnverifiedExpiry(sender caller, request *protocol.DeletePrefixRequest) bool {
	return request.ModifiedBefore != 0 && sender.accessKey == "" && !sender.clusterMap.HasLevel(clustermap.Level2)
}

// limitExpiry returns the request's ModifiedBefore, lowered to what a rule for its prefix allows at now.
func limitExpiry(request *protocol.DeletePrefixRequest, rules []clustermap.LifecycleRule, now clock.Reading) int64 {
	allowed := int64(1) // Zero would select all tiles.
	for _, rule := range rules {
		if cutoff, isDue := rule.GetCutoff(now.Elapsed); isDue && rule.Prefix == request.Prefix {
			allowed = max(allowed, cutoff.UnixMilli())
		}
	}
	return min(request.ModifiedBefore, allowed)
}
