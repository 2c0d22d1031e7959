package replication

import (
	"context"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
)

// While only three voters of a group are live, the other two do not hear this node's journal positions, and could later form
// a quorum with an old copy of its SSD. So the node then also gives its positions to a RollbackMarkerStore.

// rollbackMarkerInterval separates those positions.
const rollbackMarkerInterval = time.Second

// RollbackMarkerStore keeps a few bytes on a device of the node other than its SSD.
type RollbackMarkerStore interface {
	// SaveRollbackMarker starts to store record, which has at most 36 bytes. It does not block, and may fail silently.
	SaveRollbackMarker(record []byte)
	// SaveFinalRollbackMarker stores record, and returns once it is durable.
	SaveFinalRollbackMarker(record []byte) error
	// ListRollbackMarkers returns the last records that earlier processes have stored.
	ListRollbackMarkers() [][]byte
}

// hasMinimalQuorum reports whether exactly a quorum of the voters is live.
func (t *memberTable) hasMinimalQuorum() bool {
	return t.countLiveVoters() == clustermap.QuorumSize
}

func (t *memberTable) countLiveVoters() int { return (t.getLiveSet() & t.voters).getCount() }

func (h *Host) needsRollbackMarker() bool {
	return h.config.RollbackMarkerStore != nil && slices.ContainsFunc(h.replicas.list(), func(r *replica) bool { return r.table.Load().hasMinimalQuorum() })
}

// runRollbackMarker advances the position even while the node is idle, because a write does not wait for the RollbackMarkerStore.
func (h *Host) runRollbackMarker() {
	for {
		h.rollbackMarkerSignal.Wait(context.Background(), sched.Forever)
		// A quorum that is minimal only while nodes start costs no write.
		sched.Sleep(h.scheduler, rollbackMarkerInterval/2)
		// One more record follows the end of a minimal quorum, for the writes of its last interval.
		for wasNeeded := h.needsRollbackMarker(); wasNeeded; sched.Sleep(h.scheduler, rollbackMarkerInterval) {
			wasNeeded = h.needsRollbackMarker()
			record, err := h.advancePosition()
			if err != nil {
				return
			}
			h.config.RollbackMarkerStore.SaveRollbackMarker(record)
		}
	}
}

// advancePosition returns an encoded journal position that no earlier copy of the SSD has. A suspended node appends no
// record, because its journal may be a deleted file, of which a copy with all Raft state and payloads must stay valid.
func (h *Host) advancePosition() ([]byte, error) {
	sequence := journal.Sequence(max(h.positionSequence.Load(), h.payloadSequence.Load()))
	if !h.isSuspended.Load() {
		h.logSizeSinceLogTruncation.Add(1)
		sequence = h.journal.Append(journal.Record{Log: emptyRecord, Cause: device.CauseJournal, MaxDelay: lazySyncDelay})
	}
	err := h.syncThrough(sequence)
	return h.getPosition().appendTo(nil), err
}

// SaveFinalPosition gives the RollbackMarkerStore the journal position of a node that stops, unless each of its groups has a fourth
// live voter. The node then acknowledges no further record.
func (h *Host) SaveFinalPosition() error {
	hasFewLiveVoters := func(r *replica) bool { return r.table.Load().countLiveVoters() <= clustermap.QuorumSize }
	if h.config.RollbackMarkerStore == nil || !slices.ContainsFunc(h.replicas.list(), hasFewLiveVoters) {
		return nil
	}
	h.hasFinalPosition.Store(true)
	record, err := h.advancePosition()
	if err != nil {
		return err
	}
	return h.config.RollbackMarkerStore.SaveFinalRollbackMarker(record)
}

// checkRollbackMarker returns ErrRolledBack if the RollbackMarkerStore has a position that the SSD lacks.
func (h *Host) checkRollbackMarker() error {
	if h.config.RollbackMarkerStore == nil {
		return nil
	}
	for _, record := range h.config.RollbackMarkerStore.ListRollbackMarkers() {
		if recorded := readPosition(wire.NewReader(record)); recorded.incarnation == h.config.Incarnation && !h.hasPosition(recorded) {
			return fmt.Errorf("%w: a capacity disk has recorded boot %d at journal sequence %d", ErrRolledBack, recorded.epoch, recorded.sequence)
		}
	}
	return nil
}
