package lifecycle

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// maxAgedLocalityCount limits the localities of one shard whose oldest tile an Expirer remembers.
const maxAgedLocalityCount = 1024

// Expirer applies one lifecycle rule in rounds. It remembers the time of the oldest tile of each shard
// and of each large locality, and visits only those that may have an expired tile. It is not safe
// for concurrent use.
type Expirer struct {
	maps        clustermap.Source
	newDeletion func(cutoff time.Time) Deletion
	// ages lacks the shards that no round has finished.
	ages map[clustermap.ShardID]*shardAges
	// round is nil unless a failure of the catalog has interrupted one.
	round     *expiryRound
	lastRunAt time.Time
	// resetAt is when ages was last emptied.
	resetAt time.Time
}

// shardAges has lower bounds of ModifiedAt, which hold for later tiles too, unless those are
// backdated. They are therefore kept for one reclaim time. A split only shrinks a shard, so they stay true.
type shardAges struct {
	oldestAt int64
	// localities is keyed by the hash of a locality prefix.
	localities map[uint64]int64
}

type expiryRound struct {
	startedAt int64
	from      string
	// ages has the shards that the round visits, and that have not failed.
	ages map[clustermap.ShardID]*shardAges
}

// NewExpirer returns an Expirer that calls newDeletion for each round.
func NewExpirer(maps clustermap.Source, newDeletion func(cutoff time.Time) Deletion) *Expirer {
	return &Expirer{maps: maps, newDeletion: newDeletion}
}

// RunRound deletes the tiles that were modified before cutoff. now must not be after the cluster time.
// A shard that fails delays no other one, and only it is visited again by the next round.
func (e *Expirer) RunRound(ctx context.Context, cutoff, now time.Time) (deletedCount int, err error) {
	modifiedBefore := cutoff.UnixMilli()
	if modifiedBefore <= 0 {
		return 0, nil
	}
	isOutdated := e.round == nil && now.Sub(e.resetAt) >= e.maps.GetMap().Settings.ReclaimTime
	if e.ages == nil || now.Before(e.lastRunAt) || isOutdated {
		e.ages, e.round = map[clustermap.ShardID]*shardAges{}, nil
		e.resetAt = now
	}
	e.lastRunAt = now
	deletion := e.newDeletion(cutoff)
	if e.round == nil {
		e.round = e.planRound(modifiedBefore, now.UnixMilli())
	}
	var failure error
	for cursor := (protocol.Cursor{HasMore: true}); cursor.HasMore && len(e.round.ages) > 0; e.round.from = cursor.From {
		var listed []Localities
		if listed, cursor, err = deletion.ListLocalities(ctx, e.round.from); err != nil {
			return deletion.GetDeletedCount(), err
		}
		for _, result := range deletion.DeleteTiles(ctx, e.selectDue(listed, modifiedBefore)) {
			failure = cmp.Or(failure, result.Err)
			e.round.addResult(result)
		}
	}
	for shard, ages := range e.round.ages {
		e.ages[shard] = ages
	}
	e.round = nil
	return deletion.GetDeletedCount(), failure
}

func (e *Expirer) planRound(cutoff, now int64) *expiryRound {
	round := &expiryRound{startedAt: now, ages: map[clustermap.ShardID]*shardAges{}}
	for _, shard := range e.maps.GetMap().Shards {
		if known := e.ages[shard.ID]; known == nil || known.oldestAt < cutoff {
			round.ages[shard.ID] = &shardAges{oldestAt: now, localities: map[uint64]int64{}}
		}
	}
	return round
}

// selectDue removes the shards and localities that have no tile before cutoff. A shard that a split
// has created during the round is left to the next one.
func (e *Expirer) selectDue(groups []Localities, cutoff int64) []Localities {
	groups = slices.DeleteFunc(groups, func(group Localities) bool { return e.round.ages[group.Shard] == nil })
	for index, group := range groups {
		known := e.ages[group.Shard]
		if known == nil {
			continue
		}
		groups[index].Prefixes = slices.DeleteFunc(group.Prefixes, func(localityPrefix string) bool {
			oldestAt := known.localities[xxh3.HashString(localityPrefix)]
			if oldestAt >= cutoff {
				e.round.ages[group.Shard].addLocality(localityPrefix, oldestAt)
			}
			return oldestAt >= cutoff
		})
	}
	return groups
}

func (r *expiryRound) addResult(result Result) {
	if result.Err != nil {
		delete(r.ages, result.Shard)
		return
	}
	ages := r.ages[result.Shard]
	ages.oldestAt = min(ages.oldestAt, result.OldestKeptAt)
	for _, locality := range result.Large {
		ages.addLocality(locality.Prefix, min(locality.OldestKeptAt, r.startedAt))
	}
}

func (a *shardAges) addLocality(localityPrefix string, oldestAt int64) {
	a.oldestAt = min(a.oldestAt, oldestAt)
	if len(a.localities) < maxAgedLocalityCount {
		a.localities[xxh3.HashString(localityPrefix)] = oldestAt
	}
}
