package replication

import (
	"slices"

	"go.etcd.io/raft/v3"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// removalCheckTicks without a leader make a replica ask whether it has been removed.
const removalCheckTicks = 20

// pollRemoval asks the members that the replica knows and the nodes of the intended placement.
func (r *replica) pollRemoval(current *clustermap.Map, tick int64) {
	if tick < r.nextRemovalCheckTick || r.leaderID != 0 {
		return
	}
	r.nextRemovalCheckTick = tick + removalCheckTicks
	peers := slices.Clone(r.table.Load().peers)
	placement, _ := r.getPlacement(current)
	for _, node := range placement {
		if p := r.host.getPeer(node); !slices.Contains(peers, p) {
			p.markNeeded(tick)
			peers = append(peers, p)
		}
	}
	h := r.host
	h.scheduler.Go(func() {
		sched.RunParallel(h.scheduler, len(peers), func(index int) {
			if response, err := h.callPeer(peers[index], rpc.MethodCheckRemoval, r.key); err == nil && wire.NewReader(response).Bool() {
				_ = h.checkStorage(h.destroyReplica(r))
			}
		})
	})
}

// handleCheckRemoval answers true if the calling replica is removed and no longer needed: three
// voters hold each payload, and no live voter can restart in a configuration that includes it.
func (h *Host) handleCheckRemoval(key replicaKey, _ *wire.Reader) ([]byte, error) {
	r, mayDestroy := h.replicas.get(key.shard), false
	if r == nil {
		return nil, errReplicaMissing
	}
	r.runLocked(func() {
		if r.isServing() && r.table.Load().hasRemoved(key.id) {
			r.payloads.addFormerHolder(h.getPeer(key.id.getNode()))
			a := &r.leader.redundancyCheck
			mayDestroy = a.isClean()
			a.isForced = a.isForced || !mayDestroy
		}
	})
	return wire.AppendBool(nil, mayDestroy), nil
}

func (h *Host) destroyReplica(r *replica) error {
	acquireLock(h.structureLock)
	defer h.structureLock.Release(1)
	if h.findReplica(r.key) == nil {
		return nil
	}
	tombstone := r.closeReplica()
	if err := h.clearState(&tombstone); err != nil {
		return err
	}
	if err := h.config.Store.Flush(); err != nil {
		return err
	}
	h.replicas.set(r.key.shard, nil)
	for _, id := range h.listPayloads(r.key.shard) {
		h.journal.ReleasePayload(id)
	}
	r.logger.Info("destroyed a removed replica")
	return nil
}

// closeReplica stops Raft and the state machine, and returns the tombstone.
func (r *replica) closeReplica() (tombstone descriptor) {
	acquireLock(r.stateLock)
	defer r.stateLock.Release(1)
	r.runLocked(func() {
		r.state, r.role, r.leaderID = stateRemoved, raft.StateFollower, 0
		r.updateRole()
		tombstone = r.getDescriptor()
	})
	r.discardIncoming()
	r.stopMachineLeading()
	if r.machine != nil {
		r.machine.Close()
	}
	r.applySignal.Notify()
	return tombstone
}
