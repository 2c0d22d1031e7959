package replication

import (
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/storage/kv"
)

// SetAsideState is an earlier, possibly damaged state of this node's SSD.
type SetAsideState struct {
	Name string
	// ReadStore calls read with the index, or returns why that does not open.
	ReadStore func(read func(store kv.Reader) error) error
	Journal   *journal.Salvage
}

// findLog returns the entries that follow the applied one of stored, up to the first damaged record.
func (s *SetAsideState) findLog(stored *descriptor) (found raftState) {
	found.anchorAt(stored.applied)
	log := &found.log
	s.Journal.VisitRecords(func(_ journal.Sequence, content []byte) {
		reader, err := newVersionedReader(content)
		if err != nil || reader.Byte() != recordLog {
			return
		}
		record := recovery{states: map[replicaKey]*raftState{}}
		record.replayLog(reader)
		state := record.states[replicaKey{stored.shard.ID, stored.id}]
		if state == nil || reader.Err() != nil {
			return
		}
		// Two logs that share an entry share all earlier ones.
		if shared := max(log.baseIndex, state.log.baseIndex); log.getTerm(shared) != 0 && log.getTerm(shared) == state.log.getTerm(shared) {
			log.appendEntries(state.log.entries)
			found.commit = max(found.commit, state.commit)
		}
	})
	return found
}

// visitState visits every record of a group, and returns its descriptor.
func (h *Host) visitState(state *SetAsideState, shard clustermap.ShardID, visit func(key, value []byte) error) (stored descriptor, err error) {
	err = state.ReadStore(func(store kv.Reader) error {
		if stored, err = readDescriptor(store, shard); err != nil {
			return err
		}
		if stored.id == 0 || stored.state != stateActive {
			return errReplicaMissing
		}
		for _, span := range h.config.Application.GetSpans(stored.shard) {
			iterator, err := store.NewIterator(span)
			if err != nil {
				return err
			}
			for isValid := iterator.SeekGE(span.Start); isValid && err == nil; isValid = iterator.Next() {
				err = visit(iterator.Key(), iterator.Value())
			}
			if err := errors.Join(err, iterator.Close()); err != nil {
				return err
			}
		}
		return nil
	})
	return stored, err
}

// SurveySetAside describes the replica of shard in state, if that has its index or any of its payloads.
// It verifies the whole index of the shard.
func (h *Host) SurveySetAside(state *SetAsideState, shard clustermap.ShardID, inspector StateInspector) (summary ReplicaSummary, isFound bool) {
	stored, err := h.visitState(state, shard, func(_, _ []byte) error { return nil })
	if err == nil {
		unapplied := state.findLog(&stored)
		summary = summarizeReplica(&stored, unapplied.log.getLastID())
		err = state.ReadStore(func(store kv.Reader) error {
			return h.summarizeLog(&summary, stored.shard, store, unapplied, inspector)
		})
		summary.HasState = err == nil
	}
	summary.Shard, summary.SetAside = shard, state.Name
	errHasPayload := errors.New("the journal has a payload")
	return summary, err == nil || state.Journal.VisitPayloads(shard, func(journal.Payload) error { return errHasPayload }) != nil
}

// copySetAside replaces the applied state of shard by that in state, under an incomplete replica with
// the identity of forced. It returns the descriptor and the log in state.
func (h *Host) copySetAside(state *SetAsideState, shard clustermap.ShardID, forced descriptor) (stored descriptor, log raftState, err error) {
	writer, err := h.beginState(forced)
	if err != nil {
		return stored, log, err
	}
	stored, err = h.visitState(state, shard, writer.putRecord)
	if err := errors.Join(err, writer.finish()); err != nil {
		return stored, log, fmt.Errorf("copy shard %d from %s: %w", shard, state.Name, err)
	}
	return stored, state.findLog(&stored), nil
}

// SalvagePayloads copies the parts of shard's payloads from state into the journal, unless that has one, or the index
// in state has released the payload. The next replica of the shard releases those that it does not need.
func (h *Host) SalvagePayloads(state *SetAsideState, shard clustermap.ShardID, inspector StateInspector) error {
	// Beside a damaged index, the shard may continue from an older copy, which needs the released payloads too.
	stored, indexErr := h.visitState(state, shard, func(_, _ []byte) error { return nil })
	var retained []uint64
	if indexErr == nil {
		indexErr = state.ReadStore(func(store kv.Reader) (err error) {
			retained, err = inspector.ListPayloads(shard, store)
			return err
		})
	}
	isReleased := func(id journal.PayloadID) bool {
		_, isRetained := slices.BinarySearch(retained, id.Index)
		return indexErr == nil && stored.state == stateActive && id.Index <= stored.applied.index && !isRetained
	}
	var sequence journal.Sequence
	err := state.Journal.VisitPayloads(shard, func(payload journal.Payload) error {
		if h.journal.HasPayload(payload.ID) || isReleased(payload.ID) {
			return nil
		}
		// The journal in state has admitted payloads up to hardLimit, and each copy needs a record of its own.
		if !packSpace(h.refreshUsage()).hasCapacity(wire.SumLengths(payload.Parts), logLimit) {
			return fmt.Errorf("salvage the payloads of shard %d from %s: %w", shard, state.Name, ErrStagingFull)
		}
		sequence = h.journal.Append(journal.Record{Log: emptyRecord, Cause: device.CauseRepair, Payloads: []journal.Payload{payload}})
		raiseTo(&h.payloadSequence, uint64(sequence))
		if h.journal.GetUsage().Queued > maxRestoreBytes {
			return h.syncThrough(sequence)
		}
		return nil
	})
	return errors.Join(err, h.syncThrough(sequence))
}
