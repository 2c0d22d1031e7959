package client

import (
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// maxAgedLocalityCount limits the localities of one shard whose oldest tile an Expirer remembers.
const maxAgedLocalityCount = 1024

// Expirer applies one lifecycle rule in rounds. It remembers the time of the oldest tile of each shard
// and of each large locality, and visits only those that may have an expired tile. It is not safe
// for concurrent use.
type Expirer struct {
	client         *Client
	bucket, prefix string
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

// NewExpirer returns an Expirer of the tiles whose keys start with prefix. Nodes use it for lifecycle rules.
func (c *Client) NewExpirer(bucket, prefix string) *Expirer {
	return &Expirer{client: c, bucket: bucket, prefix: prefix}
}

// RunRound deletes the tiles that were modified before cutoff. now must not be after the cluster time.
// A shard that fails delays no other one, and only it is visited again by the next round.
func (e *Expirer) RunRound(ctx context.Context, cutoff, now time.Time) (deletedCount int, err error) {
	if isBeforeAllTiles(cutoff) {
		return 0, nil
	}
	isOutdated := e.round == nil && now.Sub(e.resetAt) >= e.client.maps.GetMap().Settings.ReclaimTime
	if e.ages == nil || now.Before(e.lastRunAt) || isOutdated {
		e.ages, e.round = map[clustermap.ShardID]*shardAges{}, nil
		e.resetAt = now
	}
	e.lastRunAt = now
	deletion := e.client.newPrefixDelete(e.bucket, e.prefix, cutoff)
	if e.round == nil {
		e.round = e.planRound(deletion.modifiedBefore, now.UnixMilli())
	}
	var failure errorCollector
	runAll := func(count int, task func(index int) error) error {
		sched.RunLimited(e.client.scheduler, count, maxParallelRequests, func(index int) { failure.addError(task(index)) })
		return nil
	}
	for cursor := (protocol.Cursor{HasMore: true}); cursor.HasMore && len(e.round.ages) > 0; e.round.from = cursor.From {
		var groups []*localityGroup
		if groups, cursor, err = deletion.readGroups(ctx, e.round.from); err != nil {
			return int(deletion.deletedCount.Load()), err
		}
		groups = e.selectDue(groups, deletion.modifiedBefore)
		failure.addError(deletion.deleteGroups(ctx, groups, runAll))
		e.round.addResults(groups)
	}
	for shard, ages := range e.round.ages {
		e.ages[shard] = ages
	}
	e.round = nil
	return int(deletion.deletedCount.Load()), failure.getError()
}

func (e *Expirer) planRound(cutoff, now int64) *expiryRound {
	round := &expiryRound{startedAt: now, ages: map[clustermap.ShardID]*shardAges{}}
	for _, shard := range e.client.maps.GetMap().Shards {
		if known := e.ages[shard.ID]; known == nil || known.oldestAt < cutoff {
			round.ages[shard.ID] = &shardAges{oldestAt: now, localities: map[uint64]int64{}}
		}
	}
	return round
}

// selectDue removes the shards and localities that have no tile before cutoff. A shard that a split
// has created during the round is left to the next one.
func (e *Expirer) selectDue(groups []*localityGroup, cutoff int64) []*localityGroup {
	groups = slices.DeleteFunc(groups, func(group *localityGroup) bool { return e.round.ages[group.shard] == nil })
	for _, group := range groups {
		known := e.ages[group.shard]
		if known == nil {
			continue
		}
		group.batched = slices.DeleteFunc(group.batched, func(localityPrefix string) bool {
			oldestAt := known.localities[xxh3.HashString(localityPrefix)]
			if oldestAt >= cutoff {
				e.round.ages[group.shard].addLocality(localityPrefix, oldestAt)
			}
			return oldestAt >= cutoff
		})
	}
	return groups
}

func (r *expiryRound) addResults(groups []*localityGroup) {
	for _, group := range groups {
		if group.failure.getError() != nil {
			delete(r.ages, group.shard)
			continue
		}
		ages := r.ages[group.shard]
		ages.oldestAt = min(ages.oldestAt, group.oldestKeptAt)
		for _, locality := range group.single {
			ages.addLocality(locality.prefix, min(locality.oldestKeptAt, r.startedAt))
		}
	}
}

func (a *shardAges) addLocality(localityPrefix string, oldestAt int64) {
	a.oldestAt = min(a.oldestAt, oldestAt)
	if len(a.localities) < maxAgedLocalityCount {
		a.localities[xxh3.HashString(localityPrefix)] = oldestAt
	}
}
