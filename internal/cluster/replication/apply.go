package replication

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
)

// These bound the committed entries that a follower leaves to runDeferredApplies.
const (
	maxDeferredApplySize  = 256 << 10
	maxDeferredApplyTicks = 1
	busyApplyTicks        = 4
)

// queueApply defers the proposals of a data shard's follower, for which no request waits. One large
// batch costs the index far less than many small ones (journal/decisions/write-path.md). A journal that is over
// half full cannot wait, because only applied entries release its space.
func (r *replica) queueApply(m *raftpb.Message) {
	if r.applyQueue = append(r.applyQueue, m); len(r.applyQueue) == 1 {
		r.applyQueueTick = r.host.tick.Load()
	}
	if r.leader != nil || r.key.shard == clustermap.ControlShard || r.getApplyBacklog() > maxDeferredApplySize ||
		!r.host.getSpace().hasCapacity(0, pressureLimit) ||
		slices.ContainsFunc(m.GetEntries(), func(entry *raftpb.Entry) bool { return !isProposal(entry) }) {
		r.applySignal.Notify()
	}
}

// scheduleDeferredApply leaves the queue to runDeferredApplies, unless that has fallen behind.
func (r *replica) scheduleDeferredApply(tick int64) {
	switch {
	case len(r.applyQueue) == 0, tick < r.getApplyTick():
	case tick > r.getApplyTick()+maxDeferredApplyTicks:
		r.applySignal.Notify()
	default:
		r.host.deferredApplySignal.Notify()
	}
}

// getApplyTick returns the tick from which the queue is due. Each apply writes about eight records beside those of
// its tiles, so a busy node lets more entries share them.
func (r *replica) getApplyTick() int64 {
	if r.GetPayloadRate() >= MinSharedPayloadRate {
		return r.applyQueueTick + busyApplyTicks
	}
	return r.applyQueueTick
}

// runDeferredApplies serves one replica at a time. At once, the node's followers would occupy all
// processors at each tick, and delay the writes that it leads (journal/decisions/write-latency.md).
func (h *Host) runDeferredApplies() {
	for h.failure.Load() == nil {
		h.deferredApplySignal.Wait(context.Background(), sched.Forever)
		for _, r := range h.replicas.list() {
			r.mutex.Lock()
			isDeferred := len(r.applyQueue) > 0 && r.leader == nil && h.tick.Load() >= r.getApplyTick()
			r.mutex.Unlock()
			if isDeferred && h.failure.Load() == nil && r.stateLock.Acquire(context.Background(), 1, 0) {
				r.applyQueued()
				r.stateLock.Release(1)
			}
		}
	}
}

func (r *replica) runApply() {
	for isRemoved := false; !isRemoved && r.host.failure.Load() == nil; {
		r.applySignal.Wait(context.Background(), sched.Forever)
		acquireLock(r.stateLock)
		isRemoved = r.applyQueued()
		r.stateLock.Release(1)
	}
}

// applyQueued applies the entries that Raft has handed out, and announces leadership changes. The
// caller holds stateLock.
func (r *replica) applyQueued() (isRemoved bool) {
	r.mutex.Lock()
	queue, stored, leadingTerm := r.applyQueue, r.getDescriptor(), r.leadingTerm.Load()
	r.applyQueue = nil
	var entries []Entry
	if stored.state == stateActive {
		entries = r.prepareEntries(queue)
	}
	r.mutex.Unlock()
	// The state machine identifies its proposals by index, so it stops before entries of a later term.
	if r.machineTerm != leadingTerm {
		r.stopMachineLeading()
	}
	if stored.state != stateActive {
		return stored.state == stateRemoved
	}
	if len(queue) > 0 && r.host.checkStorage(r.applyEntries(queue, entries, &stored)) != nil {
		return false
	}
	if r.machineTerm == 0 && stored.applied.term == r.leadingTerm.Load() {
		r.machineTerm = stored.applied.term
		r.machine.StartLeading(stored.applied.term, stored.applied.index)
		r.host.pollSignal.Notify()
	}
	return false
}

// ApplyDeferred implements Replica.
func (r *replica) ApplyDeferred() { r.applySignal.Notify() }

// HasApplied implements Replica.
func (r *replica) HasApplied(position LogPosition) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state == stateActive && r.payloads.isLoaded && r.applied.term >= position.Term && r.applied.index >= position.Index
}

func (r *replica) stopMachineLeading() {
	if r.machineTerm != 0 {
		r.machineTerm = 0
		r.machine.StopLeading()
	}
}

// prepareEntries returns the proposals among the committed entries, and retains their payloads.
func (r *replica) prepareEntries(queue []*raftpb.Message) (entries []Entry) {
	for _, m := range queue {
		for _, committed := range m.GetEntries() {
			r.applyingIndex = committed.GetIndex()
			if entry := parseEntry(committed); isProposal(committed) && !entry.isCopy {
				entry.ReceivedBy = r.receipts.takeBound(committed.GetIndex(), r.host.scheduler.Now())
				entries = append(entries, entry)
				if entry.Payload.Size > 0 {
					r.payloads.retained[entry.Index] = entry.Payload
				}
			}
		}
	}
	return entries
}

// applyEntries advances stored past the entries in queue.
func (r *replica) applyEntries(queue []*raftpb.Message, entries []Entry, stored *descriptor) error {
	var changes []*raftpb.ConfChangeV2
	var configIndex uint64
	for _, m := range queue {
		for _, entry := range m.GetEntries() {
			stored.applied = entryID{entry.GetTerm(), entry.GetIndex()}
			if entry.GetType() == raftpb.EntryConfChangeV2 {
				change, next, err := decodeConfigChange(entry.GetData())
				if err != nil {
					return fmt.Errorf("shard %d has a malformed membership at index %d: %w", r.key.shard, entry.GetIndex(), err)
				}
				changes, stored.membership, configIndex = append(changes, change), next, entry.GetIndex()
			}
		}
	}
	batch := r.host.config.Store.NewBatch()
	if len(changes) > 0 {
		stored.writeAll(batch)
	} else {
		stored.writeApplied(batch)
	}
	var err error
	if len(entries) > 0 {
		err = r.machine.Apply(entries, batch)
	} else {
		err = batch.Commit()
	}
	if err != nil {
		return fmt.Errorf("apply shard %d through index %d: %w", r.key.shard, stored.applied.index, err)
	}
	r.runLocked(func() {
		r.applied = stored.applied
		if len(changes) > 0 {
			r.switchMembership(changes, stored.membership, configIndex)
		}
		for _, m := range queue {
			r.deliverResponses(m.GetResponses())
		}
		if r.leader != nil {
			r.releaseAdmissions(r.applied.index)
		}
		r.processReady()
		r.collectCandidates()
	})
	return nil
}

// decodeConfigChange returns a change and the membership after it, which is the change's context.
func decodeConfigChange(data []byte) (*raftpb.ConfChangeV2, *membership, error) {
	change := &raftpb.ConfChangeV2{}
	if err := proto.Unmarshal(data, change); err != nil {
		return nil, nil, err
	}
	reader, err := newVersionedReader(change.GetContext())
	if err != nil {
		return nil, nil, err
	}
	next := readMembership(reader)
	return change, next, reader.Err()
}

func (r *replica) switchMembership(changes []*raftpb.ConfChangeV2, next *membership, configIndex uint64) {
	for _, change := range changes {
		r.node.ApplyConfChange(change)
	}
	previous := r.table.Load()
	r.table.Store(r.host.newMemberTable(next, r.key.id))
	r.configIndex = configIndex
	for index, former := range previous.members {
		if next.findIndex(former.id) < 0 {
			r.payloads.addFormerHolder(previous.peers[index])
		}
	}
	if r.leader != nil {
		r.updateFollowers()
		r.selectActiveFollowers(0, clientLimit, 1)
		if previous.outgoing != 0 {
			r.requestRedundancyCheck(true)
		}
	}
	r.host.pollSignal.Notify()
}

// loadMachine is called with stateLock held, or before the replica is registered.
func (r *replica) loadMachine(appliedIndex uint64) error {
	if r.machine == nil {
		r.machine = r.host.config.Application.NewStateMachine(r.shard, r)
	}
	references, err := r.machine.Load(appliedIndex)
	if err != nil {
		return fmt.Errorf("load shard %d at index %d: %w", r.key.shard, appliedIndex, err)
	}
	r.host.reportReceipt()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.payloads.retained)
	for _, reference := range references {
		r.payloads.retained[reference.Index] = reference
	}
	r.applyingIndex, r.payloads.isLoaded = appliedIndex, true
	r.payloads.candidates = r.host.listPayloads(r.key.shard)
	r.collectCandidates()
	return nil
}
