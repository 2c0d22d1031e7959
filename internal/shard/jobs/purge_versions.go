package jobs

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// visitPurgedVersions calls remove with the versions that request selects, which must remove them or fail. Unlike
// dead tiles, those of longer names stay. It fails at a version that holds protect.
func (p *Purger) visitPurgedVersions(
	request *protocol.PurgeRequest, getHolds func() *clustermap.LegalHolds, remove func([]tile.RoutingKey) error,
) error {
	target := newPurgeTarget(request.Bucket, request.Prefixes...)
	selector := func(versionKey tile.RoutingKey, _ *tileindex.Version) (bool, tile.RoutingKey) {
		key, id := versionKey.SplitVersion()
		if locality := key.GetLocality(); !target.mayStartWith(locality) {
			return false, tile.GetPrefixEnd(locality)
		}
		_, name := key.Split()
		return id < request.VersionBound && target.matches(key) && slices.ContainsFunc(request.Prefixes, func(prefix string) bool {
			return tile.Selection{Prefix: prefix, IsPartial: !request.IsWholeName}.Contains(name)
		}), ""
	}
	for start := tile.RoutingKey(""); ; {
		keys, next, err := selectVersions(p.term.Index, start, selector)
		if err == nil && len(keys) > 0 {
			if err = checkVersionsErasable(keys, getHolds()); err == nil {
				err = remove(keys)
			}
		}
		if start = next; err != nil || next == "" {
			return err
		}
	}
}

// issueVersionBound returns the VersionBound that request must have before its purge starts, or "" if it can start.
// Only a sender that still waits for the purge repeats the bound.
func (p *Purger) issueVersionBound(request *protocol.PurgeRequest) (string, error) {
	if request.VersionBound != "" || !p.HasVersions() {
		return "", nil
	}
	p.term.Sequencer.AdvanceFence()
	bounded := *request
	if bounded.VersionBound = p.term.GetVersionID(); request.AcceptsBound {
		return bounded.VersionBound, nil
	}
	return "", p.visitPurgedVersions(&bounded, p.term.Sequencer.GetLegalHolds, func([]tile.RoutingKey) error {
		return protocol.NewError(protocol.StatusInvalid, "the purge selects retained tiles, which needs a later client than version 2.1")
	})
}

func checkVersionsErasable(keys []tile.RoutingKey, holds *clustermap.LegalHolds) error {
	for _, key := range keys {
		bucket, name := key.GetTileKey().Split()
		if policy := holds.GetPolicy(bucket); policy.IsLocked && policy.UndeletePeriod > 0 {
			return protocol.NewLockError("retained tiles cannot be purged within the undelete period of %v", policy.UndeletePeriod)
		} else if hold := holds.Find(bucket, name); hold != nil {
			return protocol.NewLegalHoldError(hold)
		}
	}
	return nil
}

// CheckLockedVersions returns a denial if request selects a version that a lock in holds protects.
func (p *Purger) CheckLockedVersions(request *protocol.PurgeRequest, holds *clustermap.LegalHolds) error {
	if policy := holds.GetPolicy(request.Bucket); !policy.IsLocked || policy.UndeletePeriod == 0 {
		return nil
	}
	return p.visitPurgedVersions(request, func() *clustermap.LegalHolds { return holds }, nil)
}

// purgeVersions makes the retained tiles of request dead. The sequencer must have the holds of this term.
func (p *Purger) purgeVersions(request *protocol.PurgeRequest) error {
	return p.visitPurgedVersions(request, p.term.Sequencer.GetLegalHolds, func(keys []tile.RoutingKey) error {
		return p.term.CommitWithRetry(&state.RemoveVersionsOperation{Keys: keys}, nil)
	})
}
