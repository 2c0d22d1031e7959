package replication

import (
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/kv"
)

// A forced recovery continues a group that has no quorum from one copy of its state. That copy applies
// its whole log, since any entry may have been committed by the lost voters, and becomes the first
// replica of a new generation. It then sends snapshots to two more members, and the three elect a leader.
// No message of an earlier generation is addressed to these replicas, or has a term that they accept.

// generationSequenceShift leaves each generation space for 2^20 replica IDs.
const generationSequenceShift = 20

// GetBootstrapMap returns what Bootstrap and ForceGeneration take to create a group on its BootstrapNodes.
func GetBootstrapMap(current *clustermap.Map, group clustermap.Shard) *clustermap.Map {
	bootstrap := &clustermap.Map{Nodes: slices.Clone(current.Nodes)}
	group.Nodes = nil
	for _, bootstrapNode := range group.BootstrapNodes {
		group.Nodes = append(group.Nodes, bootstrapNode.Node)
		bootstrap.Nodes[bootstrapNode.Node-1].Incarnation = bootstrapNode.Incarnation
	}
	bootstrap.Shards = []clustermap.Shard{group}
	return bootstrap
}

// newBootstrapDescriptor returns the descriptor of this node's first replica of group, at applied index 1.
func (h *Host) newBootstrapDescriptor(bootstrap *clustermap.Map, group *clustermap.Shard) (descriptor, bool) {
	index := slices.Index(group.Nodes, h.config.NodeID)
	if index < 0 {
		return descriptor{}, false
	}
	members := newInitialMembership(bootstrap, group)
	return descriptor{
		shard: clustermap.Shard{ID: group.ID, Range: group.Range}, id: members.members[index].id,
		membership: members, applied: entryID{term: group.Recovery.Generation.GetStart(), index: 1},
	}, true
}

// ForceGeneration makes this node's replica of the only group in bootstrap, or the one in setAside if that
// is not nil, the first of the group's Recovery.Generation. A crash leaves the live replica unchanged or forced.
func (h *Host) ForceGeneration(bootstrap *clustermap.Map, setAside *SetAsideState, inspector StateInspector) error {
	if setAside == nil {
		return h.forceGeneration(bootstrap, inspector, nil)
	}
	return h.forceGeneration(bootstrap, inspector, func(forced descriptor) (descriptor, raftState, error) {
		return h.copySetAside(setAside, forced.shard.ID, forced)
	})
}

// forceGeneration calls replaceState, unless it is nil, for another state and log than the live replica's.
// inspector may be nil if that log is empty.
func (h *Host) forceGeneration(bootstrap *clustermap.Map, inspector StateInspector, replaceState func(forced descriptor) (descriptor, raftState, error)) error {
	group := &bootstrap.Shards[0]
	forced, isMember := h.newBootstrapDescriptor(bootstrap, group)
	if !isMember || bootstrap.GetNode(h.config.NodeID).Incarnation != h.config.Incarnation {
		return fmt.Errorf("this incarnation of node %d is not a bootstrap node of shard %d", h.config.NodeID, group.ID)
	}
	acquireLock(h.structureLock)
	defer h.structureLock.Release(1)
	existing, err := readDescriptor(h.config.Store, group.ID)
	switch {
	case err != nil:
		return h.checkStorage(err)
	case existing.id >= forced.id:
		return fmt.Errorf("shard %d already has generation %d on this node", group.ID, group.Recovery.Generation)
	case replaceState == nil && (existing.id == 0 || existing.state != stateActive):
		return errReplicaMissing
	}
	var unapplied raftState
	if r := h.replicas.get(group.ID); r != nil {
		r.closeReplica()
		r.runLocked(func() { unapplied, existing = r.copyUnapplied(), r.getDescriptor() })
		h.replicas.set(group.ID, nil)
	}
	if replaceState != nil {
		if existing, unapplied, err = replaceState(forced); err != nil {
			return err
		}
	}
	log, err := h.selectForcedEntries(group.ID, h.config.Store, unapplied, inspector)
	if err != nil {
		return h.checkStorage(err)
	}
	forced.shard, forced.applied.index = existing.shard, log.getLastIndex()+1
	if err := h.checkStorage(h.applyWholeLog(&log, existing.applied.index, &forced)); err != nil {
		return err
	}
	if err := h.checkStorage(h.startReplica(forced, raftState{})); err != nil {
		return err
	}
	h.config.Logger.Warn("forced a new generation", "shard", group.ID, "generation", group.Recovery.Generation, "index", log.getLastIndex())
	return h.runLogTruncation()
}

// copyUnapplied returns the replica's hard state, and a log that starts at its applied entry. The caller holds the replica's lock.
func (r *replica) copyUnapplied() raftState {
	copied := raftState{hardState: r.hardState, log: entryLog{baseIndex: r.applied.index, baseTerm: r.applied.term}}
	if r.log.getTerm(r.applied.index) != 0 {
		copied.log.appendEntries(r.log.getEntriesAfter(r.applied.index))
	}
	return copied
}

// selectForcedEntries ends a log before the first entry that changes a held tile and is not known to be committed.
// Another leader may have discarded that entry before the hold was set. Later entries may depend on it.
func (h *Host) selectForcedEntries(shard clustermap.ShardID, store kv.Reader, unapplied raftState, inspector StateInspector) (entryLog, error) {
	log := unapplied.log
	if len(log.entries) == 0 {
		return log, nil
	}
	heldIndex, err := inspector.FindHeldChange(shard, store, h.listProposals(&log, log.baseIndex), unapplied.commit)
	if heldIndex == 0 {
		return log, err
	}
	selected := entryLog{baseIndex: log.baseIndex, baseTerm: log.baseTerm}
	selected.appendEntries(log.entries[:heldIndex-log.baseIndex-1])
	return selected, err
}

// listProposals returns the entries after appliedIndex that a state machine gets.
func (h *Host) listProposals(log *entryLog, appliedIndex uint64) (entries []Entry) {
	for _, logged := range log.getEntriesAfter(appliedIndex) {
		if entry := parseEntry(logged); isProposal(logged) && !entry.isCopy {
			entry.ReceivedBy = h.scheduler.Now()
			entries = append(entries, entry)
		}
	}
	return entries
}

// applyWholeLog durably applies the proposals after appliedIndex, in one batch with the descriptor forced.
func (h *Host) applyWholeLog(log *entryLog, appliedIndex uint64, forced *descriptor) error {
	entries := h.listProposals(log, appliedIndex)
	// A removed replica releases no payload. The forced one does that once it has loaded the state.
	machine := h.config.Application.NewStateMachine(forced.shard, &replica{host: h, state: stateRemoved})
	defer machine.Close()
	if _, err := machine.Load(appliedIndex); err != nil {
		return err
	}
	batch := h.config.Store.NewBatch()
	forced.writeAll(batch)
	var err error
	if len(entries) > 0 {
		err = machine.Apply(entries, batch)
	} else {
		err = batch.Commit()
	}
	if err != nil {
		return err
	}
	return h.config.Store.Flush()
}

// SeedQuorum sends snapshots of a forced replica to nodes, one at a time and in order, until they and this
// node are a quorum. A snapshot replaces the recipient's earlier replica, so nodes without one come first.
func (h *Host) SeedQuorum(shard clustermap.ShardID, nodes []clustermap.NodeID) error {
	r := h.replicas.get(shard)
	if r == nil {
		return errReplicaMissing
	}
	table := r.table.Load()
	seeded := table.self
	var failures []error
	for _, node := range nodes {
		index := slices.Index(table.listNodes(), node)
		if index < 0 || seeded.contains(index) || table.hasQuorum(seeded) {
			continue
		}
		sender := &snapshotSender{replica: r, peer: table.peers[index], key: replicaKey{shard, table.members[index].id}, transferID: h.scheduler.Random(), isSeed: true}
		r.runLocked(func() { sender.term = r.term })
		if err := sender.sendSnapshot(); err != nil {
			failures = append(failures, fmt.Errorf("send a snapshot to node %d: %w", node, err))
		} else {
			seeded |= 1 << index
		}
	}
	if !table.hasQuorum(seeded) {
		return errors.Join(append(failures, ErrNoQuorum)...)
	}
	return nil
}
