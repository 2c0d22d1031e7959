package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/journal"
)

const (
	maxFormerHolderCount = 8
	// scrubPause follows each verified payload, which limits the scrub to 200 reads a second.
	scrubPause = 5 * time.Millisecond
)

type tailPayload struct {
	term  uint64
	parts [][]byte
	// fragments is nil unless this replica has proposed the entry, and coded it.
	fragments *[clustermap.VoterCount]framedPart
}

// offeredPart is what a replica is about to store of one payload.
type offeredPart struct {
	// entryIndex is the entry that carries the part, which is a copy entry if isCopy.
	entryIndex uint64
	isCopy     bool
	reference  PayloadRef
	tag        partTag
	checksum   uint32
	content    [][]byte
}

func newOfferedPart(reference PayloadRef, framed framedPart) offeredPart {
	return offeredPart{reference: reference, tag: framed.getTag(), checksum: framed.getChecksum(), content: [][]byte{framed.getContent()}}
}

func sumPartSizes(parts []offeredPart) (size int) {
	for _, part := range parts {
		size += wire.SumLengths(part.content)
	}
	return size
}

// convertToJournal returns false for a fragment of a payload that the journal holds a part of. The
// leader has counted that part, and the fragment may be the same as another voter's.
func (r *replica) convertToJournal(part *offeredPart) (payload journal.Payload, isNeeded bool) {
	payload = journal.Payload{ID: r.getPayloadID(part.reference), Parts: part.content, Checksum: part.checksum}
	if part.tag == wholePart {
		return payload, true
	}
	payload.Fragment = uint8(part.tag)
	return payload, !r.host.journal.HasPayload(payload.ID)
}

func (h *Host) getLocalTag(id journal.PayloadID) partTag {
	switch fragment, isHeld := h.journal.FindPayload(id); {
	case !isHeld:
		return noPart
	case fragment == 0:
		return wholePart
	default:
		return partTag(fragment)
	}
}

// pendingRelease waits until a crash can no longer bring back a state before appliedIndex.
type pendingRelease struct {
	id           journal.PayloadID
	appliedIndex uint64
}

type payloadState struct {
	// tail has the payloads of uncommitted entries, by index, except those from before a restart
	// and those of which the replica has only a fragment.
	tail map[uint64]tailPayload
	// retained has the payloads that the applied state refers to, whether this node holds them or
	// not. It is valid while isLoaded.
	retained map[uint64]PayloadRef
	isLoaded bool
	// candidates are released if they are not retained once their index or a later term is applied. The
	// payload of a truncated entry cannot go earlier, because a later leader may append the entry again.
	candidates []journal.PayloadID
	releases   []pendingRelease
	// hasLostCopy is set from finding a corrupt copy until a leader's next redundancy check.
	hasLostCopy bool
	// formerHolders are the nodes of removed replicas, which may still hold payloads.
	formerHolders []*peer
}

func (s *payloadState) hasTail(reference PayloadRef) bool {
	return s.tail[reference.Index].term == reference.Term
}

func (s *payloadState) dropTail(previousCommit, commit uint64) {
	for index := previousCommit + 1; index <= commit && len(s.tail) > 0; index++ {
		delete(s.tail, index)
	}
}

func (s *payloadState) discardEntry(shard clustermap.ShardID, entry *raftpb.Entry) {
	if parsed := parseEntry(entry); parsed.Payload.Size > 0 && !parsed.isCopy {
		reference := parsed.Payload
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

// verifyPayload needs no result, because the journal calls handleCorruptPayload or fail.
func (h *Host) verifyPayload(id journal.PayloadID) { _ = h.journal.VerifyPayload(id) }

// handleCorruptPayload has the leader replace the copy.
func (h *Host) handleCorruptPayload(id journal.PayloadID) {
	if r := h.replicas.get(id.Shard); r != nil {
		r.logger.Warn("dropped a corrupt payload", "term", id.Term, "index", id.Index)
		r.runLocked(func() { r.payloads.hasLostCopy = true })
		h.noteActivity()
	}
}

// runScrub also has the leaders run a redundancy check, which finds the lost copies that no replica has reported.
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
					r.requestRedundancyCheck(false)
				}
			})
		}
	}
}
