package jobs

import (
	"cmp"
	"iter"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/protocol"
)

// versionPurge finds the versions that request selects. Unlike dead tiles, those of longer names stay.
type versionPurge struct {
	index   tileindex.Index
	request *protocol.PurgeRequest
	target  purgeTarget
	// remove must commit removal or fail. keys has the versions that it removes.
	remove func(keys []tile.RoutingKey, removal state.Operation) error
}

// visitPurgedVersions calls remove for the versions that request selects. It fails at a version that holds protect.
func (p *Purger) visitPurgedVersions(
	request *protocol.PurgeRequest, getHolds func() *clustermap.LegalHolds, remove func([]tile.RoutingKey, state.Operation) error,
) error {
	purge := versionPurge{index: p.term.Index, request: request, target: newPurgeTarget(request.Bucket, request.Prefixes...)}
	purge.remove = func(keys []tile.RoutingKey, removal state.Operation) error {
		if err := checkVersionsErasable(keys, getHolds()); err != nil {
			return err
		}
		return remove(keys, removal)
	}
	// An alias goes before the block that has its content. Compaction may expand a block at any time.
	hadRetainedBlocks := p.hasRetainedBlocks()
	if err := purge.removeRecords(); err != nil || !hadRetainedBlocks {
		return err
	}
	if err := purge.removeBlocks(); err != nil {
		return err
	}
	return purge.removeRecords()
}

// selectVersion is a versionSelector.
func (v *versionPurge) selectVersion(versionKey tile.RoutingKey, _ *tileindex.Version) (isSelected bool, skipTo tile.RoutingKey) {
	key, id := versionKey.SplitVersion()
	if locality := key.GetLocality(); !v.target.mayStartWith(locality) {
		return false, tile.GetPrefixEnd(locality)
	}
	_, name := key.Split()
	if id < v.request.VersionBound && v.target.matches(key) {
		_, isSelected = findPurgeSelection(v.request, name)
	}
	return isSelected, ""
}

// findPurgeSelection returns the first selection of request that has the key name.
func findPurgeSelection(request *protocol.PurgeRequest, name string) (_ tile.Selection, isFound bool) {
	for _, prefix := range request.Prefixes {
		if selection := (tile.Selection{Prefix: prefix, IsPartial: !request.IsWholeName}); selection.Contains(name) {
			return selection, true
		}
	}
	return tile.Selection{}, false
}

func (v *versionPurge) removeRecords() error {
	for start := tile.RoutingKey(""); ; {
		keys, next, err := selectVersions(v.index, start, v.selectVersion)
		if err == nil && len(keys) > 0 {
			err = v.remove(keys, &state.RemoveVersionsOperation{Keys: keys})
		}
		if start = next; err != nil || next == "" {
			return err
		}
	}
}

// removeBlocks removes the selected versions of one retained block at a time.
func (v *versionPurge) removeBlocks() error {
	for after := tile.RoutingKey(""); ; {
		var block *tileindex.LoadedBlock
		err := v.index.Read(tileindex.AllKeys, func(reader *tileindex.Reader) {
			for found := range visitRetainedBlocks(reader, after.GetTileKey(), v.target) {
				if found.GetKey() > after {
					block = reader.LoadBlock(found.GetKey())
					return
				}
			}
		})
		if err != nil || block == nil {
			return err
		}
		after = block.GetKey()
		var keys []tile.RoutingKey
		for key := range block.VisitEntries {
			if isSelected, _ := v.selectVersion(key, nil); isSelected {
				keys = append(keys, key)
			}
		}
		if len(keys) == block.CountLiveTiles() {
			err = v.remove(keys, &state.RemoveBlocksOperation{Keys: []tile.RoutingKey{after}})
		} else if len(keys) > 0 {
			err = v.remove(keys, &state.RemoveVersionsOperation{Keys: keys})
		}
		if err != nil {
			return err
		}
	}
}

// visitRetainedBlocks yields the retained blocks from start on whose localities may have a key of target.
func visitRetainedBlocks(reader *tileindex.Reader, start tile.RoutingKey, target purgeTarget) iter.Seq[*tileindex.Block] {
	return func(yield func(*tileindex.Block) bool) {
		for from, hasSkipped := start, true; hasSkipped; {
			hasSkipped = false
			for block := range reader.VisitRetainedBlocks(tile.Range{Start: from}) {
				if locality := block.LastKey.GetLocality(); !target.mayStartWith(locality) {
					from, hasSkipped = tile.GetPrefixEnd(locality), true
					break
				} else if !yield(block) {
					return
				}
			}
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
	return "", p.visitPurgedVersions(&bounded, p.term.Sequencer.GetLegalHolds, func([]tile.RoutingKey, state.Operation) error {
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

// purgeVersions makes the retained tiles of request dead, and adds their segments to counted. The sequencer must have
// the holds of this term.
func (p *Purger) purgeVersions(request *protocol.PurgeRequest, counted map[chunkstore.SegmentID]bool) error {
	p.addPurgeLosses(request)
	limits := purgeLimits{environment: p.environment, request: request, committed: map[string]state.RestoreLimit{}}
	return p.visitPurgedVersions(request, p.term.Sequencer.GetLegalHolds, func(keys []tile.RoutingKey, removal state.Operation) error {
		err := p.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
			for _, key := range keys {
				if location := tileindex.ReadRecord(index, key).Entry.Location; location.IsSealed() {
					counted[location.Segment] = true
				}
			}
		})
		if err := cmp.Or(err, limits.raiseLimits(keys)); err != nil {
			return err
		}
		return p.term.CommitWithRetry(removal, nil)
	})
}
