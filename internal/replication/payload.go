package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/journal"
	"stripeseal/internal/sched"
	"stripeseal/internal/wire"
)

const (
	maxFormerHolderCount = 8
	// scrubPause follows each verified payload, which limits the scrub to 200 reads a second.
	scrubPause = 5 * time.Millisecond
)

type tailPayload struct {
	entryID
	parts [][]byte
}

// pendingRelease waits until a crash can no longer bring back a state before appliedIndex.
type pendingRelease struct {
	id           journal.PayloadID
	appliedIndex uint64
}

type payloadState struct {
	// tail has the payloads of uncommitted entries, by index, except those from before a restart.
	tail map[uint64]tailPayload
	// retained has the payloads that the applied state refers to, whether this node holds them or
	// not. It is valid while isLoaded.
	retained map[uint64]PayloadRef
	isLoaded bool
	// candidates are released if they are not retained once their index or a later term is applied. The
	// payload of a truncated entry cannot go earlier, because a later leader may append the entry again.
	candidates []journal.PayloadID
	releases   []pendingRelease
	// hasLostCopy is set from finding a corrupt copy until a leader's next audit.
	hasLostCopy bool
	// formerHolders are the nodes of removed replicas, which may still hold payloads.
	formerHolders []*peer
}

func (s *payloadState) dropTail(previousCommit, commit uint64) {
	for index := previousCommit + 1; index <= commit && len(s.tail) > 0; index++ {
		delete(s.tail, index)
	}
}

func (s *payloadState) discardEntry(shard clustermap.ShardID, entry *raftpb.Entry) {
	if reference := parseEntry(entry).Payload; reference.Size > 0 {
		delete(s.tail, reference.Index)
		s.candidates = append(s.candidates, journal.PayloadID{Shard: shard, Term: reference.Term, Index: reference.Index})
	}
}

func (s *payloadState) addFormerHolder(p *peer) {
	if !slices.Contains(s.formerHolders, p) {
		s.formerHolders = append(s.formerHolders[max(0, len(s.formerHolders)+1-maxFormerHolderCount):], p)
	}
}

func (r *replica) getPayloadID(reference PayloadRef) journal.PayloadID {
	return journal.PayloadID{Shard: r.key.shard, Term: reference.Term, Index: reference.Index}
}

func (h *Host) listPayloads(shard clustermap.ShardID) []journal.PayloadID {
	return slices.DeleteFunc(h.journal.ListPayloads(), func(id journal.PayloadID) bool { return id.Shard != shard })
}

func (r *replica) HasLocalPayload(payload PayloadRef) bool {
	return r.host.journal.HasPayload(r.getPayloadID(payload))
}

func (r *replica) ReleasePayload(index uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if reference, isRetained := r.payloads.retained[index]; isRetained {
		delete(r.payloads.retained, index)
		r.queueRelease(r.getPayloadID(reference))
	}
}

func (r *replica) queueRelease(id journal.PayloadID) {
	if r.state != stateRemoved && r.host.journal.HasPayload(id) {
		r.payloads.releases = append(r.payloads.releases, pendingRelease{id: id, appliedIndex: r.applyingIndex})
		r.releaseRecoverable()
	}
}

func (r *replica) collectCandidates() {
	r.payloads.candidates = slices.DeleteFunc(r.payloads.candidates, func(id journal.PayloadID) bool {
		isDecided := id.Index <= r.applyingIndex || id.Term < r.applied.term
		if isDecided && r.payloads.retained[id.Index].Term != id.Term {
			r.queueRelease(id)
		}
		return isDecided
	})
}

// releaseRecoverable frees the payloads whose release a restart would replay, and writes the commit
// index if the others need it.
func (r *replica) releaseRecoverable() {
	s := &r.payloads
	for ; len(s.releases) > 0 && s.releases[0].appliedIndex <= r.durableCommit; s.releases = s.releases[1:] {
		r.host.journal.ReleasePayload(s.releases[0].id)
	}
	if len(s.releases) > 0 && s.releases[0].appliedIndex > r.written.commit {
		r.writeHardState(true)
	}
}

// payloadRead is the body of methodReadPayload, after the shard.
type payloadRead struct {
	id             journal.PayloadID
	offset, length int
	checksum       uint32
	cause          device.Cause
}

func (r *replica) ReadPayload(payload PayloadRef, offset, length int, checksum uint32, cause device.Cause) ([]byte, error) {
	if offset < 0 || length < 0 || offset+length > payload.Size {
		return nil, fmt.Errorf("offset %d and length %d are outside a payload of %d bytes", offset, length, payload.Size)
	}
	read := payloadRead{id: r.getPayloadID(payload), offset: offset, length: length, checksum: checksum, cause: cause}
	if content, err := r.host.readLocalPayload(read); err == nil {
		return content, nil
	}
	body := wire.AppendUint32(appendUvarints(nil, payload.Term, payload.Index, uint64(offset), uint64(length), uint64(cause)), checksum)
	for _, source := range r.listPayloadSources() {
		if !source.isLive.Load() { // It has timed out during an earlier call.
			continue
		}
		content, err := r.host.callPeer(source, methodReadPayload, r.key, body)
		if err == nil && len(content) == length && wire.Checksum(content) == checksum {
			r.payloadSource.Store(source)
			return content, nil
		}
	}
	return nil, ErrPayloadUnavailable
}

// listPayloadSources returns the live peers that may hold payloads, the last useful one first.
func (r *replica) listPayloadSources() (sources []*peer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, p := range slices.Concat([]*peer{r.payloadSource.Load()}, r.table.Load().peers, r.payloads.formerHolders) {
		if p != nil && p.isLive.Load() && !slices.Contains(sources, p) {
			sources = append(sources, p)
		}
	}
	return sources
}

func (h *Host) handleReadPayload(key replicaKey, reader *wire.Reader) ([]byte, error) {
	read := payloadRead{
		id:     journal.PayloadID{Shard: key.shard, Term: reader.Uvarint(), Index: reader.Uvarint()},
		offset: reader.Int(MaxPayloadSize), length: reader.Int(MaxPayloadSize),
		cause: device.Cause(reader.Int(int(device.CauseCount) - 1)), checksum: reader.Uint32(),
	}
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	return h.readLocalPayload(read)
}

func (h *Host) readLocalPayload(read payloadRead) ([]byte, error) {
	content, err := h.journal.ReadPayload(read.id, read.offset, read.length, read.cause)
	if device.IsIOError(err) || err == nil && wire.Checksum(content) != read.checksum {
		h.verifyPayload(read.id)
		return nil, ErrPayloadUnavailable
	}
	return content, err
}

// verifyPayload has a corrupt copy replaced.
func (h *Host) verifyPayload(id journal.PayloadID) {
	if r := h.replicas.get(id.Shard); errors.Is(h.journal.VerifyPayload(id), journal.ErrCorrupt) && r != nil {
		r.logger.Warn("dropped a corrupt payload", "term", id.Term, "index", id.Index)
		r.runLocked(func() { r.payloads.hasLostCopy = true })
	}
}

// runScrub also has the leaders audit, which finds copies that the journal dropped by itself.
func (h *Host) runScrub() {
	for {
		sched.Sleep(h.scheduler, h.config.ScrubInterval)
		for _, id := range h.journal.ListPayloads() {
			h.verifyPayload(id)
			sched.Sleep(h.scheduler, scrubPause)
		}
		for _, r := range h.replicas.list() {
			r.runLocked(func() {
				if r.leader != nil && len(r.payloads.retained) > 0 {
					r.requestAudit(false)
				}
			})
		}
	}
}
