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
// a quorum with an old copy of its SSD. So the node then also gives its positions to a Witness.

// witnessInterval separates those positions.
const witnessInterval = time.Second

// Witness keeps a few bytes on a device of the node other than its SSD.
type Witness interface {
	// SaveWitnessRecord starts to store record, which has at most 36 bytes. It does not block, and may fail silently.
	SaveWitnessRecord(record []byte)
	// SaveFinalWitnessRecord stores record, and returns once it is durable.
	SaveFinalWitnessRecord(record []byte) error
	// ListWitnessRecords returns the last records that earlier processes have stored.
	ListWitnessRecords() [][]byte
}

// hasMinimalQuorum reports whether exactly a quorum of the voters is live.
func (t *memberTable) hasMinimalQuorum() bool {
	return t.countLiveVoters() == clustermap.QuorumSize
}

func (t *memberTable) countLiveVoters() int { return (t.getLiveSet() & t.voters).getCount() }

func (h *Host) needsWitness() bool {
	return h.config.Witness != nil && slices.ContainsFunc(h.replicas.list(), func(r *replica) bool { return r.table.Load().hasMinimalQuorum() })
}

// runWitness advances the position even while the node is idle, because a write does not wait for the witness.
func (h *Host) runWitness() {
	for {
		h.witnessSignal.Wait(context.Background(), sched.Forever)
		// A quorum that is minimal only while nodes start costs no write.
		sched.Sleep(h.scheduler, witnessInterval/2)
		// One more record follows the end of a minimal quorum, for the writes of its last interval.
		for wasNeeded := h.needsWitness(); wasNeeded; sched.Sleep(h.scheduler, witnessInterval) {
			wasNeeded = h.needsWitness()
			record, err := h.advancePosition()
			if err != nil {
				return
			}
			h.config.Witness.SaveWitnessRecord(record)
		}
	}
}

// advancePosition returns an encoded journal position that no earlier copy of the SSD has. A suspended node appends no
// record, because its journal may be a deleted file, of which a copy with all Raft state and payloads must stay valid.
func (h *Host) advancePosition() ([]byte, error) {
	sequence := journal.Sequence(max(h.positionSequence.Load(), h.payloadSequence.Load()))
	if !h.isSuspended.Load() {
		h.logSizeSinceCheckpoint.Add(1)
		sequence = h.journal.Append(journal.Record{Log: emptyRecord, Cause: device.CauseJournal, MaxDelay: lazySyncDelay})
	}
	err := h.syncThrough(sequence)
	return h.getPosition().appendTo(nil), err
}

// SaveFinalPosition gives the witness the journal position of a node that stops, unless each of its groups has a fourth
// live voter. The node then acknowledges no further record.
func (h *Host) SaveFinalPosition() error {
	hasFewLiveVoters := func(r *replica) bool { return r.table.Load().countLiveVoters() <= clustermap.QuorumSize }
	if h.config.Witness == nil || !slices.ContainsFunc(h.replicas.list(), hasFewLiveVoters) {
		return nil
	}
	h.hasFinalPosition.Store(true)
	record, err := h.advancePosition()
	if err != nil {
		return err
	}
	return h.config.Witness.SaveFinalWitnessRecord(record)
}

// checkWitness returns ErrRolledBack if the witness has a position that the SSD lacks.
func (h *Host) checkWitness() error {
	if h.config.Witness == nil {
		return nil
	}
	for _, record := range h.config.Witness.ListWitnessRecords() {
		if recorded := readPosition(wire.NewReader(record)); recorded.incarnation == h.config.Incarnation && !h.hasPosition(recorded) {
			return fmt.Errorf("%w: a capacity disk has recorded boot %d at journal sequence %d", ErrRolledBack, recorded.epoch, recorded.sequence)
		}
	}
	return nil
}
