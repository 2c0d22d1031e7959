package shard

import (
	"slices"
	"sync/atomic"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/feed"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/kv"
)

// shardReplica is one replica of a shard on this node. It implements replication.StateMachine.
type shardReplica struct {
	service       *Service
	id            clustermap.ShardID
	raft          replication.Replica
	machine       *state.Machine
	state         state.View
	recentDeletes recentDeletes
	// leader is nil unless the replica leads.
	leader atomic.Pointer[leader]
}

// leader serves the requests of one term. A successor can rebuild all of its state.
type leader struct {
	service   *Service
	term      *leadership.Term
	catalog   *catalog.Registry
	jobs      *jobs.Set
	feed      *feed.Feed
	deletions catalog.DeletionLog
	reader    *tileReader
	writer    *tileWriter
}

// isUnfilledChild reports whether the replica is of a split's child that its parent has not activated. Before its import,
// such a child has the state of an empty first shard.
func (r *shardReplica) isUnfilledChild(clusterMap *clustermap.Map) bool {
	if current := r.state.GetRangeState(); current.Phase == state.PhaseImporting || current.Depth > 0 {
		return current.Phase == state.PhaseImporting
	}
	return slices.ContainsFunc(clusterMap.PendingShards, func(pending clustermap.Shard) bool { return pending.ID == r.id })
}

// Load implements replication.StateMachine.
func (r *shardReplica) Load(appliedIndex uint64) ([]replication.PayloadRef, error) {
	return r.machine.Load(appliedIndex)
}

// Apply implements replication.StateMachine.
func (r *shardReplica) Apply(entries []replication.Entry, batch kv.Batch) error {
	current := r.leader.Load()
	var leaderIndex *tileindex.Index
	var currentSequencer *sequencer.Sequencer
	var leaderTerm uint64
	if current != nil {
		leaderIndex, currentSequencer, leaderTerm = &current.term.Index, current.term.Sequencer, current.term.Number
		currentSequencer.WaitForProposal(entries[len(entries)-1].Index)
	}
	applied, err := r.machine.Apply(entries, batch, leaderIndex)
	if err != nil {
		return err
	}
	r.recentDeletes.addCommands(applied.Commands)
	r.service.writes.recordPuts(applied.PutCount)
	if applied.HasShrunkStore {
		r.service.indexShrunk.Notify()
	}
	for _, key := range applied.RemovedCatalogKeys {
		r.service.emptied.add(key)
	}
	r.service.removedUploads.addRemovals(applied.RemovedManifests, shardTerm{r.id, leaderTerm})
	for _, index := range applied.ReleasedPayloads {
		r.raft.ReleasePayload(index)
	}
	if current == nil {
		return nil
	}
	if len(applied.ReleasedPayloads) > 0 {
		current.term.Payloads.Remove(applied.ReleasedPayloads)
	}
	current.catalog.NoteShrunk(applied.ShrunkLocalities, current.term.Now())
	current.jobs.FinishApply(&applied)
	current.feed.FinishApply(applied.Feed)
	r.service.Objects.NoteRemovals(applied.RemovedManifests)
	for index, entry := range entries {
		currentSequencer.Complete(entry.Index, &applied.Commands[index], applied.Results[index])
	}
	return nil
}

// StartLeading implements replication.StateMachine.
func (r *shardReplica) StartLeading(termNumber, _ uint64) {
	service := r.service
	term := &leadership.Term{
		Node:     service.shared,
		ID:       r.id,
		Number:   termNumber,
		Replica:  r.raft,
		State:    r.state,
		Index:    r.state.GetIndex().WithCaches(service.entryTable),
		Payloads: sequencer.NewPayloadCache(&service.payloadCacheFreeBytes),
	}
	term.Start()
	started := &leader{service: service, term: term, catalog: catalog.NewRegistry(term, service.Transport)}
	started.jobs = jobs.NewSet(service.jobs, term, started.catalog)
	started.reader = &tileReader{service: service, term: term, catalog: started.catalog, jobs: started.jobs}
	started.writer = &tileWriter{service: service, term: term, catalog: started.catalog, jobs: started.jobs}
	started.feed = feed.Start(term, service.ChangeLogLimits, service.feedSlots)
	started.writer.spanningSlides, started.jobs.Purger.PurgeFeed = started.feed.Spanning, started.feed.PurgeNames
	started.jobs.Purger.PurgeFollowers = service.PurgeFollowers
	started.writer.publisher, started.writer.recentDeletes = started.feed.Publisher, &r.recentDeletes
	started.writer.orderer = service.ordering.NewOrderer(term, started.catalog)
	r.state.RLock()
	started.writer.holds.term, started.writer.holds.minMapVersion = term, r.state.GetTotals().MinMapVersion
	r.state.RUnlock()
	r.leader.Store(started)
	service.NotifyMapChanged()
}

// StopLeading implements replication.StateMachine.
func (r *shardReplica) StopLeading() {
	if previous := r.leader.Swap(nil); previous != nil {
		previous.term.Stop()
		previous.feed.Stop()
		previous.reader.waiting.failAll()
		r.state.GetHistory().ReleaseIndexes()
		r.state.GetSegments().ReleasePlacements()
	}
}

// Close implements replication.StateMachine.
func (r *shardReplica) Close() {
	r.StopLeading()
	r.service.removeReplica(r)
}
