package jobs

import (
	"cmp"
	"maps"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// This file records what a purge or a salvage takes from later restores. A limit is committed before the change that needs it.

// purgeLimits has the state.RestoreLimit that one purge has committed for each of its prefixes.
type purgeLimits struct {
	*environment
	request   *protocol.PurgeRequest
	committed map[string]state.RestoreLimit
}

// raiseLimits precedes the removal of the versions with keys.
func (l *purgeLimits) raiseLimits(keys []tile.RoutingKey) error {
	if !l.term.Maps.GetMap().HasLevel(clustermap.Level4) {
		return nil
	}
	versions, err := l.Details.ReadRecords(keys)
	if err != nil {
		return err
	}
	raised := map[string]state.RestoreLimit{}
	for index := range versions {
		_, name := versions[index].Key.GetTileKey().Split()
		selection, _ := findPurgeSelection(l.request, name)
		limit, isRaised := raised[selection.Prefix]
		if !isRaised {
			limit = l.committed[selection.Prefix]
		}
		version := &versions[index].Version
		if limit.Bucket == "" {
			limit = state.RestoreLimit{Bucket: l.request.Bucket, HashedSelection: state.HashSelection(selection), PurgedFrom: version.ChangedAt}
			limit.DirectoryHashes = state.HashDirectories(selection.Prefix)
		}
		if limit.PurgedFrom = min(limit.PurgedFrom, version.ChangedAt); version.Kind != tileindex.VersionAbsent {
			limit.PurgedFrom = min(limit.PurgedFrom, max(versions[index].Entry.GetOldestAt(), 0))
		}
		if limit.PurgedThrough = max(limit.PurgedThrough, version.ChangedAt+version.DateError); version.IsNextPostdated {
			limit.UndatedThrough = max(limit.UndatedThrough, version.LatestAt)
		}
		raised[selection.Prefix] = limit
	}
	operation := &state.RestoreLimitsOperation{}
	for _, prefix := range slices.Sorted(maps.Keys(raised)) {
		if former, isCommitted := l.committed[prefix]; former != raised[prefix] {
			if operation.Added = append(operation.Added, raised[prefix]); isCommitted {
				operation.Removed = append(operation.Removed, former)
			}
		}
	}
	maps.Copy(l.committed, raised)
	return l.commitRestoreLimits(operation)
}

func (e *environment) commitRestoreLimits(operation *state.RestoreLimitsOperation) error {
	if len(operation.Added)+len(operation.Removed) == 0 {
		return nil
	}
	defer e.mayHaveRestoreLimits.Store(true)
	return e.term.CommitWithRetry(operation, nil)
}

// LimitSalvagedTiles precedes the salvage of the indexed tiles of records, which replaces their times by upper bounds.
func (j *Set) LimitSalvagedTiles(records []*tileindex.Record) error {
	operation := &state.RestoreLimitsOperation{}
	for _, record := range records {
		bucket, directory := record.Key.GetTileKey().GetLocality().Split()
		limit := state.RestoreLimit{Bucket: bucket, UndatedThrough: record.Entry.Info.ModifiedAt}
		limit.HashedSelection = state.HashSelection(tile.Selection{Prefix: directory, IsPartial: true})
		if record.Entry.GetOldestAt() < limit.UndatedThrough && !slices.Contains(operation.Added, limit) {
			operation.Added = append(operation.Added, limit)
		}
	}
	if !j.term.Maps.GetMap().HasLevel(clustermap.Level4) {
		j.addHistoryLoss(audit.NewTotalHistoryLoss(0))
		return nil
	}
	return j.commitRestoreLimits(operation)
}

// removeRestoreLimits removes the limits that isNeeded rejects. It takes a limit and its latest time.
func (e *environment) removeRestoreLimits(isNeeded func(limit *state.RestoreLimit, latestAt int64) bool) error {
	e.mayHaveRestoreLimits.Store(false)
	limits, err := state.ListRestoreLimits(e.state)
	if len(limits) > 0 || err != nil {
		e.mayHaveRestoreLimits.Store(true)
	}
	limits = slices.DeleteFunc(limits, func(limit state.RestoreLimit) bool {
		return isNeeded(&limit, max(limit.PurgedThrough, limit.UndatedThrough))
	})
	for batch := range slices.Chunk(limits, state.MaxChangedRestoreLimitCount) {
		err = cmp.Or(err, e.commitRestoreLimits(&state.RestoreLimitsOperation{Removed: batch}))
	}
	return err
}

// copyRestoreLimits gives the child all limits, since their hashes do not tell their shards. The parent's range is restricted.
func (s *childCopy) copyRestoreLimits() error {
	limits, err := state.ListRestoreLimits(s.state)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(limits, state.MaxChangedRestoreLimitCount) {
		if err := sendAttribution(s.term, s.childID, &state.RestoreLimitsOperation{Added: batch}); err != nil {
			return err
		}
	}
	return nil
}
