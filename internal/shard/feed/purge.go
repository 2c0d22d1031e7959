package feed

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/changelog"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// PurgeNames removes the names of the deleted tiles under prefixes from the shard's outbox and change log.
func (f *Feed) PurgeNames(bucket string, prefixes tile.PrefixSet) error {
	term := f.Log.term
	if clusterMap := term.Maps.GetMap(); clusterMap.HasLevel(clustermap.Level3) && clusterMap.GetChangeLogShard() == term.ID {
		if err := f.Log.flushShards(FlushRequest{IsReleasing: true}); err != nil {
			return err
		}
		return f.Log.runRewrite((&redaction{LogServer: f.Log, bucket: bucket, prefixes: prefixes, hasTiles: map[string]bool{}}).run)
	}
	return f.Publisher.emptyOutbox()
}

// redaction rewrites the records of the change log that have a purged name. Their offsets stay, and so do cursors.
type redaction struct {
	*LogServer
	bucket   string
	prefixes tile.PrefixSet
	// hasTiles has the slides that were described.
	hasTiles map[string]bool
}

func (r *redaction) run() error {
	for extent := r.log.GetExtent(); ; {
		var found *changelog.Record
		err := r.log.VisitRecords(extent.Start, extent.End, func(record changelog.Record) bool {
			if slices.ContainsFunc(record.Changes, r.hasName) {
				found = &record
			}
			return found == nil
		})
		if err != nil || found == nil {
			return err
		}
		if err := r.redactRecord(found); err != nil {
			return err
		}
		extent.Start = found.Offset + 1
	}
}

func (r *redaction) isPurged(name string) bool { return name != "" && r.prefixes.Contains(name) }

func (r *redaction) hasName(change protocol.Change) bool {
	return change.Bucket == r.bucket && (r.isPurged(change.Slide) || slices.ContainsFunc(change.Ranges, func(keys protocol.KeyRange) bool {
		return r.isPurged(keys.First) || r.isPurged(keys.Last)
	}))
}

func (r *redaction) redactRecord(record *changelog.Record) error {
	original := record.Changes.Append(nil)
	for index := range record.Changes {
		if change := &record.Changes[index]; r.hasName(*change) {
			if err := r.redactChange(change); err != nil {
				return err
			}
		}
	}
	if slices.Equal(record.Changes.Append(nil), original) {
		return nil
	}
	return r.term.CommitWithRetry(&state.FeedOperation{Update: &changelog.Update{Replacement: record}}, nil)
}

// redactChange keeps the name of a slide that has tiles.
func (r *redaction) redactChange(change *protocol.Change) error {
	change.Ranges = r.widenRanges(change.Ranges)
	if !r.isPurged(change.Slide) {
		return nil
	}
	if _, isDescribed := r.hasTiles[change.Slide]; !isDescribed {
		slide := tile.NewRoutingKey(r.bucket, change.Slide)
		whole, err := r.slides.describeSlide(slide, tileindex.GetLocalityRange(slide))
		if err != nil {
			return err
		}
		r.hasTiles[change.Slide] = whole.HasTiles
	}
	if !r.hasTiles[change.Slide] {
		for change.Event = protocol.EventPurged; r.isPurged(change.Slide); {
			change.Slide = getParentDirectory(change.Slide)
		}
	}
	return nil
}

// widenRanges joins each range that has a purged bound with its neighbor on that side, or else opens the bound.
func (r *redaction) widenRanges(ranges []protocol.KeyRange) (widened []protocol.KeyRange) {
	for _, keys := range ranges {
		if last := len(widened) - 1; last >= 0 && (widened[last].Last == "" || r.isPurged(keys.First)) {
			keys.First, widened = widened[last].First, widened[:last]
		}
		for _, bound := range [...]*string{&keys.First, &keys.Last} {
			if r.isPurged(*bound) {
				*bound = ""
			}
		}
		widened = append(widened, keys)
	}
	return slices.DeleteFunc(widened, func(keys protocol.KeyRange) bool { return keys == protocol.KeyRange{} })
}
