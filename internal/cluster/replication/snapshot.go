package replication

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/rpc"
)

// A snapshot is a sequence of calls. Each has a random transfer ID and a chunk number. Chunk 0 has
// a snapshotOffer; its response tells whether the rest is needed. The others have a flag for the
// last chunk, and then prefix-compressed keys with their values, in ascending order. A chunk without
// keys marks the end of a table in the sender's store.
//
// The recipient overwrites its spans in place. It keeps its log and goes on voting meanwhile, so an
// interrupted snapshot costs no vote, and the next leader sends another.

const (
	maxOutgoingSnapshots = 4
	overloadPause        = 20 * time.Millisecond
	// maxOfferDelay bounds the wait of an offer for a slot, during which it occupies one of its sender's.
	maxOfferDelay = time.Second
	// installCost is the snapshot bytes that the flush, the load and the change of voters after a snapshot count as.
	installCost = 16 << 20
)

var (
	errSnapshotRefused = errors.New("snapshot is stale or addressed to another replica")
	errNoSnapshotSlot  = errors.New("node is receiving too many snapshots")
)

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
	loader                kv.Loader
	lastKey               []byte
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
	acquireLock(h.outgoingSnapshots)
	defer h.outgoingSnapshots.Release(1)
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
	tableEnd := h.config.Store.FindTableEnd(span.Start)
	for isValid := iterator.SeekGE(span.Start); isValid && err == nil; isValid = iterator.Next() {
		if tableEnd != nil && bytes.Compare(iterator.Key(), tableEnd) >= 0 {
			tableEnd = h.config.Store.FindTableEnd(iterator.Key())
			err = s.endTable()
		}
		s.chunk = wire.AppendBytes(wire.AppendKey(s.chunk, s.previousKey, iterator.Key()), iterator.Value())
		s.previousKey = append(s.previousKey[:0], iterator.Key()...)
		if err == nil && len(s.chunk) >= h.config.SnapshotChunkSize {
			err = s.flushRecords(false)
		}
	}
	return errors.Join(err, h.checkStorage(iterator.Close()))
}

func (s *snapshotSender) endTable() error {
	if len(s.chunk) > 0 {
		if err := s.flushRecords(false); err != nil {
			return err
		}
	}
	return s.flushRecords(false)
}

func (s *snapshotSender) flushRecords(isLast bool) error {
	s.replica.host.config.Governor.Wait(admission.Snapshot, int64(len(s.chunk)))
	_, err := s.sendChunk(wire.AppendBool(nil, isLast), s.chunk)
	s.chunk, s.previousKey = make([]byte, 0, cap(s.chunk)), nil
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
	return s.replica.host.callPeer(s.peer, rpc.MethodRaftSnapshot, s.key, append([][]byte{header}, parts...)...)
}

func (h *Host) handleSnapshot(key replicaKey, reader *wire.Reader) ([]byte, error) {
	transferID, chunkNumber := reader.Uint64(), reader.Uvarint()
	if chunkNumber > 0 {
		h.config.Governor.Wait(admission.Snapshot, int64(reader.Len()))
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
	for deadline := h.scheduler.Now() + maxOfferDelay; ; sched.Sleep(h.scheduler, overloadPause) {
		isNeeded, err := r.beginInstall(&incomingSnapshot{snapshotOffer: offer, transferID: transferID, nextChunk: 1})
		if !errors.Is(err, errNoSnapshotSlot) || h.scheduler.Now() >= deadline {
			return wire.AppendBool(nil, isNeeded), err
		}
	}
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
		case !r.host.incomingSnapshots.use(r.key.shard, r.host.scheduler.Now()):
			err = errNoSnapshotSlot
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
	r.discardIncoming()
	if err := r.host.checkStorage(r.host.clearState(&stored)); err != nil {
		return false, err
	}
	incoming.loader = r.host.config.Store.NewLoader()
	r.installing = incoming
	return true, nil
}

// discardIncoming ends the snapshot that is being received, if any. The caller holds stateLock.
func (r *replica) discardIncoming() {
	if r.installing != nil {
		_ = r.host.checkStorage(r.installing.loader.Abort()) // That takes the SSD out of service.
		r.installing = nil
	}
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
	incoming.nextChunk++
	// A transfer that has lost its slot continues without one.
	h.incomingSnapshots.use(r.key.shard, h.scheduler.Now())
	isLast := reader.Bool()
	err := h.checkStorage(incoming.loadRecords(reader, h.config.Application.GetSpans(r.shard)))
	if err = errors.Join(err, reader.Err()); err != nil {
		r.discardIncoming()
		return err
	}
	if !isLast {
		return nil
	}
	r.installing = nil
	h.config.Governor.Reserve(admission.Snapshot, installCost)
	h.incomingSnapshots.release(r.key.shard)
	return h.checkStorage(r.finishInstall(incoming))
}

// loadRecords returns the errors of the store. A key that is out of order or outside spans fails reader.
func (s *incomingSnapshot) loadRecords(reader *wire.Reader, spans []kv.Span) error {
	if reader.Len() == 0 {
		return s.loader.EndTable()
	}
	for key := []byte(nil); reader.Len() > 0; {
		key = append(key[:reader.Int(len(key))], reader.Bytes()...)
		value := reader.Bytes()
		if bytes.Compare(key, s.lastKey) <= 0 || !slices.ContainsFunc(spans, func(span kv.Span) bool {
			return bytes.Compare(key, span.Start) >= 0 && bytes.Compare(key, span.End) < 0
		}) {
			reader.Fail()
			return nil
		}
		s.lastKey = append(s.lastKey[:0], key...)
		if err := s.loader.Add(key, value); err != nil {
			return err
		}
	}
	return nil
}

func (r *replica) finishInstall(incoming *incomingSnapshot) error {
	offer, applied := &incoming.snapshotOffer, incoming.descriptor.applied
	if err := incoming.loader.Commit(); err != nil {
		return err
	}
	batch := r.host.config.Store.NewBatch()
	offer.descriptor.writeAll(batch)
	if err := batch.Commit(); err != nil {
		return err
	}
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
