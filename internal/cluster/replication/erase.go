package replication

import (
	"context"
	"errors"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/rpc"
)

const (
	appliedPollInterval   = 10 * time.Millisecond
	eraseApplyTimeout     = 5 * time.Second
	eraseHangPollInterval = time.Second
	eraseConcurrency      = 32
)

var (
	errNotApplied   = errors.New("replica has not applied the index")
	errNotDestroyed = errors.New("node still has a replica that is not a member")
)

func (r *replica) waitForApplied(index uint64, timeout time.Duration) bool {
	for deadline := r.host.scheduler.Now() + timeout; ; sched.Sleep(r.host.scheduler, appliedPollInterval) {
		r.mutex.Lock()
		isApplied := r.state == stateActive && r.applied.index >= index
		r.mutex.Unlock()
		if isApplied || r.host.scheduler.Now() >= deadline {
			return isApplied
		}
		r.ApplyDeferred()
	}
}

// Erase includes the learners, which hold applied state too, and all nodes that may once have had a
// replica, whose released records stay in their journals until they are overwritten.
func (r *replica) Erase(index uint64, span kv.Span, pattern *kv.KeyPattern) (pending []clustermap.NodeID) {
	table := r.table.Load()
	body := wire.AppendBytes(wire.AppendBytes(wire.AppendUvarint(nil, index), span.Start), span.End)
	encodeBody := func(recipient clustermap.NodeID) []byte {
		encoded := wire.AppendUvarint(slices.Clip(body), recipient)
		if pattern != nil {
			encoded = wire.AppendCBOR(encoded, pattern)
		}
		return encoded
	}
	isErased := make([]bool, len(table.members))
	sched.RunParallel(r.host.scheduler, len(table.members), func(memberIndex int) {
		if table.isLive(memberIndex) {
			recipient, key := table.peers[memberIndex], replicaKey{r.key.shard, table.members[memberIndex].id}
			_, err := r.host.callPeer(recipient, rpc.MethodEraseJournal, key, encodeBody(recipient.node))
			isErased[memberIndex] = err == nil
		}
	})
	for memberIndex, p := range table.peers {
		if !isErased[memberIndex] {
			pending = append(pending, p.node)
		}
	}
	pending = append(pending, r.eraseOnOtherNodes(table, encodeBody)...)
	slices.Sort(pending)
	return slices.Compact(pending)
}

// eraseOnOtherNodes addresses replica ID 0 on each node without a member, and returns those that
// have not confirmed. It does not make them peers.
func (r *replica) eraseOnOtherNodes(table *memberTable, encodeBody func(clustermap.NodeID) []byte) (pending []clustermap.NodeID) {
	h := r.host
	nodes := slices.DeleteFunc(slices.Clone(h.config.Maps.GetMap().Nodes), func(node clustermap.Node) bool {
		return node.State == clustermap.NodeRemoved || slices.ContainsFunc(table.peers, func(p *peer) bool { return p.node == node.ID })
	})
	header, isErased := replicaKey{shard: r.key.shard}.appendTo([]byte{formatVersion}), make([]bool, len(nodes))
	sched.RunLimited(h.scheduler, len(nodes), eraseConcurrency, func(index int) {
		if nodes[index].State == clustermap.NodeUp {
			_, err := h.config.Transport.Call(context.Background(), nodes[index].Address, rpc.MethodEraseJournal, callTimeouts[rpc.MethodEraseJournal], header, encodeBody(nodes[index].ID))
			isErased[index] = err == nil
		}
	})
	for index, node := range nodes {
		if !isErased[index] {
			pending = append(pending, node.ID)
		}
	}
	return pending
}

// eraseFormerReplica first waits for a removed replica of the shard to be destroyed.
func (h *Host) eraseFormerReplica(shard clustermap.ShardID, span kv.Span, pattern *kv.KeyPattern) error {
	for deadline := h.scheduler.Now() + eraseApplyTimeout; h.replicas.get(shard) != nil; sched.Sleep(h.scheduler, tickInterval) {
		if h.scheduler.Now() >= deadline {
			return errNotDestroyed
		}
	}
	if tombstone, err := readDescriptor(h.config.Store, shard); err != nil || tombstone.id == 0 {
		return h.checkStorage(err)
	}
	if err := h.TruncateLog(); err != nil {
		return err
	}
	return h.eraseReleased(span, pattern)
}

func (h *Host) eraseReleased(span kv.Span, pattern *kv.KeyPattern) error {
	if err := h.journal.Erase(); err != nil {
		return err
	}
	err := h.config.Store.Compact(span, pattern)
	if errors.Is(err, device.ErrNoSpace) {
		h.config.Logger.Warn("cannot purge the index, because the SSD has no space for its rewritten tables", "error", err)
		return err
	}
	return h.checkStorage(err)
}

func (h *Host) handleErase(key replicaKey, reader *wire.Reader) ([]byte, error) {
	index, span := reader.Uvarint(), kv.Span{Start: slices.Clone(reader.Bytes()), End: slices.Clone(reader.Bytes())}
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	// Version 2.1 omits the recipient if the request has a replica ID.
	if reader.Len() > 0 && readNodeID(reader) != h.config.NodeID {
		return nil, errors.New("the erase request is for another node")
	}
	var pattern *kv.KeyPattern
	if reader.Len() > 0 {
		if reader.CBOR(&pattern); reader.Err() != nil {
			return nil, reader.Err()
		}
	}
	var done sched.Event
	var err error
	h.scheduler.Go(func() {
		err = h.eraseLocally(key, index, span, pattern)
		done.Set()
	})
	// On a hung SSD, the erase blocks for as long as the device does.
	for !done.Wait(context.Background(), h.scheduler, eraseHangPollInterval) {
		if h.isSuspended.Load() {
			return nil, device.ErrHung
		}
	}
	return nil, err
}

func (h *Host) eraseLocally(key replicaKey, index uint64, span kv.Span, pattern *kv.KeyPattern) error {
	r := h.findReplica(key)
	switch {
	case key.id == 0:
		return h.eraseFormerReplica(key.shard, span, pattern)
	case r == nil:
		return errReplicaMissing
	case !r.waitForApplied(index, eraseApplyTimeout):
		return errNotApplied
	}
	if err := h.TruncateLog(); err != nil {
		return err
	}
	r.runLocked(func() {
		// The log truncation has made the commit index durable, but its completion may still be queued.
		for _, write := range r.writes {
			if write.sequence <= h.journal.GetDurableSequence() {
				r.durableCommit = max(r.durableCommit, write.commit)
			}
		}
		r.releaseRecoverable()
	})
	return h.eraseReleased(span, pattern)
}
