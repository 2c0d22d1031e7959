package replication

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/kv"
	"stripeseal/internal/sched"
	"stripeseal/internal/wire"
)

// A snapshot is a sequence of calls. Each has a random transfer ID and a chunk number. Chunk 0 has
// a snapshotOffer; its response tells whether the rest is needed. The others have a flag for the
// last chunk, and then prefix-compressed keys with their values.
//
// The recipient overwrites its spans in place. It keeps its log and goes on voting meanwhile, so an
// interrupted snapshot costs no vote, and the next leader sends another.

const (
	maxConcurrentSnapshots = 4
	overloadPause          = 20 * time.Millisecond
)

var errSnapshotRefused = errors.New("snapshot is stale or addressed to another replica")

type snapshotOffer struct {
	leader replicaID
	term   uint64
	// logBase is the entry after which the leader has all entries.
	logBase entryID
	// descriptor is the recipient's descriptor after the snapshot.
	descriptor descriptor
}

func (o *snapshotOffer) encode() []byte {
	applied := o.descriptor.applied
	return append(appendUvarints(nil, uint64(o.leader), o.term, o.logBase.term, o.logBase.index, applied.term, applied.index), o.descriptor.encode()...)
}

func readSnapshotOffer(reader *wire.Reader) (offer snapshotOffer, err error) {
	offer = snapshotOffer{leader: replicaID(reader.Uvarint()), term: reader.Uvarint(), logBase: entryID{reader.Uvarint(), reader.Uvarint()}}
	applied := entryID{term: reader.Uvarint(), index: reader.Uvarint()}
	offer.descriptor, err = decodeDescriptor(reader.Rest())
	offer.descriptor.applied = applied
	return offer, err
}

type incomingSnapshot struct {
	snapshotOffer
	transferID, nextChunk uint64
}

func (r *replica) startSnapshot(f *follower) {
	if f.isSendingSnapshot || !r.table.Load().isLive(f.memberIndex) {
		return
	}
	f.isSendingSnapshot, f.snapshotBase = true, r.applied.index
	sender := &snapshotSender{replica: r, peer: f.peer, key: replicaKey{r.key.shard, f.id}, term: r.term, transferID: r.host.scheduler.Random()}
	r.host.scheduler.Go(func() {
		err := sender.sendSnapshot()
		r.logger.Debug("sent a snapshot", "node", sender.peer.node, "chunk_count", sender.chunkCount, "error", err)
		if err != nil {
			sched.Sleep(r.host.scheduler, tickInterval)
		}
		r.runLocked(func() { f.isSendingSnapshot = false })
	})
}

type snapshotSender struct {
	replica                      *replica
	peer                         *peer
	key                          replicaKey
	term, transferID, chunkCount uint64
	// chunk is the records that are not sent yet, and previousKey the last of them.
	chunk, previousKey []byte
	// isSeed means that the sender is the first replica of a generation, which needs no leadership.
	isSeed bool
}

func (s *snapshotSender) sendSnapshot() (err error) {
	r, h := s.replica, s.replica.host
	acquireLock(h.snapshotSlots)
	defer h.snapshotSlots.Release(1)
	offer := snapshotOffer{leader: r.key.id, term: s.term}
	r.runLocked(func() { offer.logBase = entryID{r.log.baseTerm, r.log.baseIndex} })
	state := h.config.Store.NewSnapshot()
	defer func() { err = errors.Join(err, h.checkStorage(state.Close())) }()
	if offer.descriptor, err = readDescriptor(state, r.key.shard); err != nil {
		return h.checkStorage(err)
	}
	offer.descriptor.id = s.key.id
	if response, err := s.sendChunk(offer.encode()); err != nil || !wire.NewReader(response).Bool() {
		return err
	}
	for _, span := range h.config.Application.GetSpans(r.shard) {
		if err := s.sendSpan(state, span); err != nil {
			return err
		}
	}
	return s.flushRecords(true)
}

func (s *snapshotSender) sendSpan(state kv.Reader, span kv.Span) (err error) {
	h := s.replica.host
	iterator, err := state.NewIterator(span)
	if err != nil {
		return h.checkStorage(err)
	}
	for isValid := iterator.SeekGE(span.Start); isValid && err == nil; isValid = iterator.Next() {
		s.chunk = wire.AppendBytes(wire.AppendKey(s.chunk, s.previousKey, iterator.Key()), iterator.Value())
		s.previousKey = append(s.previousKey[:0], iterator.Key()...)
		if len(s.chunk) >= h.config.SnapshotChunkSize {
			err = s.flushRecords(false)
		}
	}
	return errors.Join(err, h.checkStorage(iterator.Close()))
}

func (s *snapshotSender) flushRecords(isLast bool) error {
	_, err := s.sendChunk(wire.AppendBool(nil, isLast), s.chunk)
	s.chunk, s.previousKey = nil, nil
	return err
}

// sendChunk fails once the leadership has ended, which also rules out that the store's snapshot was
// taken while this replica was being overwritten.
func (s *snapshotSender) sendChunk(parts ...[]byte) ([]byte, error) {
	if !s.isSeed && s.replica.leadingTerm.Load() != s.term {
		return nil, ErrNotLeader
	}
	header := wire.AppendUvarint(wire.AppendUint64(nil, s.transferID), s.chunkCount)
	s.chunkCount++
	return s.replica.host.callPeer(s.peer, methodSnapshot, s.key, append([][]byte{header}, parts...)...)
}

func (h *Host) handleSnapshot(key replicaKey, reader *wire.Reader) ([]byte, error) {
	transferID, chunkNumber := reader.Uint64(), reader.Uvarint()
	if chunkNumber > 0 {
		for h.config.Store.IsOverloaded() {
			sched.Sleep(h.scheduler, overloadPause)
		}
		if r := h.findReplica(key); r != nil {
			return nil, r.installChunk(transferID, chunkNumber, reader)
		}
		return nil, errReplicaMissing
	}
	offer, err := readSnapshotOffer(reader)
	if err != nil {
		return nil, err
	}
	offered := &offer.descriptor
	index := offered.membership.findIndex(key.id)
	if key != (replicaKey{offered.shard.ID, offered.id}) || key.id.getNode() != h.config.NodeID || offered.state != stateActive ||
		offered.applied.term == 0 || index < 0 || offered.membership.members[index].incarnation != h.config.Incarnation {
		return nil, errSnapshotRefused
	}
	r, err := h.ensureReplica(*offered)
	if err != nil {
		return nil, err
	}
	isNeeded, err := r.beginInstall(&incomingSnapshot{snapshotOffer: offer, transferID: transferID, nextChunk: 1})
	return wire.AppendBool(nil, isNeeded), err
}

// ensureReplica creates an empty replica unless it exists. One with a lower ID has been removed,
// and its successor inherits its payloads.
func (h *Host) ensureReplica(created descriptor) (*replica, error) {
	key := replicaKey{created.shard.ID, created.id}
	if r := h.findReplica(key); r != nil {
		return r, nil
	}
	acquireLock(h.structureLock)
	defer h.structureLock.Release(1)
	if r := h.findReplica(key); r != nil {
		return r, nil
	}
	if previous, err := readDescriptor(h.config.Store, key.shard); err != nil {
		return nil, h.checkStorage(err)
	} else if previous.id >= created.id {
		return nil, errSnapshotRefused
	}
	if predecessor := h.replicas.get(key.shard); predecessor != nil {
		predecessor.closeReplica()
	}
	created.state, created.applied = stateInstalling, entryID{}
	if err := errors.Join(h.clearState(&created), h.startReplica(created, raftState{})); err != nil {
		return nil, h.checkStorage(err)
	}
	return h.findReplica(key), nil
}

// beginInstall declines a snapshot if the replica can catch up from the leader's log. An
// installing replica cannot campaign, so it must be one that lacks a committed entry.
func (r *replica) beginInstall(incoming *incomingSnapshot) (isNeeded bool, err error) {
	acquireLock(r.stateLock)
	defer r.stateLock.Release(1)
	var stored descriptor
	r.runLocked(func() {
		switch {
		case r.state == stateRemoved || incoming.term < r.term:
			err = errSnapshotRefused
		case r.state == stateActive && (r.commit >= incoming.logBase.index || r.log.getTerm(incoming.logBase.index) == incoming.logBase.term):
			r.acknowledgeOffer(&incoming.snapshotOffer)
		case incoming.descriptor.applied.index < r.applied.index:
			err = errSnapshotRefused
		default:
			if r.node != nil && incoming.term > r.term {
				r.stepLocal(raftpb.MsgAppResp, incoming.term)
			}
			r.state, r.payloads.isLoaded, isNeeded = stateInstalling, false, true
			stored = r.getDescriptor()
		}
	})
	if !isNeeded {
		return false, err
	}
	r.stopMachineLeading()
	r.installing = incoming
	return true, r.host.checkStorage(r.host.clearState(&stored))
}

// acknowledgeOffer steps an append at the leader's log base. Raft accepts it, or answers with its
// commit index if that is higher.
func (r *replica) acknowledgeOffer(offer *snapshotOffer) {
	if r.election.isVerified {
		r.handleAppend(&message{from: offer.leader, to: r.key.id, term: offer.term, logTerm: offer.logBase.term, index: offer.logBase.index})
	}
}

func (r *replica) installChunk(transferID, chunkNumber uint64, reader *wire.Reader) error {
	acquireLock(r.stateLock)
	defer r.stateLock.Release(1)
	h, incoming := r.host, r.installing
	if incoming == nil || incoming.transferID != transferID || incoming.nextChunk != chunkNumber {
		return errSnapshotRefused
	}
	isLast, batch, spans := reader.Bool(), h.config.Store.NewBatch(), h.config.Application.GetSpans(r.shard)
	for key := []byte(nil); reader.Len() > 0; {
		key = append(key[:reader.Int(len(key))], reader.Bytes()...)
		if value := reader.Bytes(); slices.ContainsFunc(spans, func(span kv.Span) bool {
			return bytes.Compare(key, span.Start) >= 0 && bytes.Compare(key, span.End) < 0
		}) {
			batch.Set(key, value)
		} else {
			reader.Fail()
		}
	}
	if incoming.nextChunk++; reader.Err() != nil || isLast {
		r.installing = nil
	}
	if isLast && reader.Err() == nil {
		incoming.descriptor.writeAll(batch)
	}
	if err := errors.Join(h.checkStorage(batch.Commit()), reader.Err()); err != nil || !isLast {
		return err
	}
	return h.checkStorage(r.finishInstall(&incoming.snapshotOffer))
}

func (r *replica) finishInstall(offer *snapshotOffer) error {
	applied := offer.descriptor.applied
	if err := r.host.config.Store.Flush(); err != nil {
		return err
	}
	r.runLocked(func() {
		r.resetRaft(offer.descriptor)
		r.durableCommit = max(r.durableCommit, applied.index)
		maps.DeleteFunc(r.payloads.tail, func(index uint64, p tailPayload) bool { return index <= r.commit || r.log.getTerm(index) != p.term })
		r.writeHardState(false)
	})
	if err := r.loadMachine(applied.index); err != nil {
		return err
	}
	r.runLocked(func() {
		r.state = stateActive
		if !r.election.isVerified {
			r.checkVerification(r.host.tick.Load())
		}
		r.acknowledgeOffer(offer)
		r.processReady()
	})
	r.applySignal.Notify()
	r.logger.Info("installed a snapshot", "index", applied.index)
	return nil
}
