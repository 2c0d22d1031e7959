package control

import (
	"errors"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// changeQuota lets a bucket accept puts at once if a limit rises. The next measurement may stop them again.
func changeQuota(bucket *clustermap.Bucket, settings protocol.BucketSettings) error {
	for _, limit := range []struct{ current, requested *int64 }{
		{&bucket.Quota.Bytes, settings.QuotaBytes},
		{&bucket.Quota.TileCount, settings.QuotaTileCount},
	} {
		switch {
		case limit.requested == nil || *limit.requested == *limit.current:
			continue
		case *limit.requested < 0:
			return newInvalidError("the quota is %d, expected a positive limit, or 0 for none", *limit.requested)
		case *limit.requested == 0 || *limit.current != 0 && *limit.requested > *limit.current:
			bucket.IsQuotaReached = false
		}
		*limit.current = *limit.requested
	}
	return nil
}

// CommitQuotaStates takes IsQuotaReached from the buckets in measured. It skips those whose quota has changed since,
// or that have been created again. It works only on the control leader.
func (a *Agent) CommitQuotaStates(measured map[string]clustermap.Bucket) error {
	leading := a.getLeader()
	if leading == nil {
		return errors.New("this node does not lead the control group")
	}
	return leading.commitRequest(protocol.RequestID{}, func(current *state) (*delta, error) { return planQuotaStates(current, measured) })
}

func planQuotaStates(current *state, measured map[string]clustermap.Bucket) (*delta, error) {
	changed := map[string]*clustermap.Bucket{}
	for name, source := range measured {
		if bucket := current.Buckets[name]; bucket.Quota == source.Quota && bucket.CreatedAt.Equal(source.CreatedAt) {
			bucket.IsQuotaReached = source.IsQuotaReached
			changed[name] = &bucket
		}
	}
	return planBucketRecords(current, changed)
}
