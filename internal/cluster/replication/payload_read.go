package replication

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/transport/rpc"
)

const (
	// readHedgeDelay is how long a read waits for the peers that it needs before it asks all.
	readHedgeDelay = 30 * time.Millisecond
	// These bound the payloads of one call, unless a single one is larger.
	maxCallPayloadSize  = 1 << 20
	maxCallPayloadCount = 256
)

// payloadRead is a range of a payload, and the CRC32C of that range.
type payloadRead struct {
	id             journal.PayloadID
	payloadSize    int
	offset, length int
	checksum       uint32
}

// partRange is what one node has for a payloadRead: the range itself, or the range of its fragment.
type partRange struct {
	tag     partTag
	content []byte
}

func (r *replica) ReadPayload(payload PayloadRef, offset, length int, checksum uint32, cause device.Cause) ([]byte, error) {
	if offset < 0 || length < 0 || offset+length > payload.Size {
		return nil, fmt.Errorf("offset %d and length %d are outside a payload of %d bytes", offset, length, payload.Size)
	}
	if length == 0 {
		return []byte{}, nil
	}
	read := payloadRead{id: r.getPayloadID(payload), payloadSize: payload.Size, offset: offset, length: length, checksum: checksum}
	if content := r.gatherRanges([]payloadRead{read}, cause)[0]; content != nil {
		return content, nil
	}
	return nil, ErrPayloadUnavailable
}

func (r *replica) ReadPayloads(payloads []PayloadRef, cause device.Cause) (contents [][]byte) {
	for len(payloads) > 0 {
		reads := make([]payloadRead, countCallPayloads(payloads))
		for index := range reads {
			payload := payloads[index]
			reads[index] = payloadRead{id: r.getPayloadID(payload), payloadSize: payload.Size, length: payload.Size, checksum: payload.Checksum}
		}
		contents = append(contents, r.gatherRanges(reads, cause)...)
		payloads = payloads[len(reads):]
	}
	return contents
}

// countCallPayloads returns the length of the prefix of payloads that one call carries.
func countCallPayloads(payloads []PayloadRef) int {
	size := 0
	for count, payload := range payloads {
		size += payload.Size
		if count == maxCallPayloadCount || count > 0 && size > maxCallPayloadSize {
			return count
		}
	}
	return len(payloads)
}

// gatherRanges returns the verified content of each read, or nil. A range of a fragment has no
// checksum, so after a mismatch the holders verify their whole fragments, and drop the corrupt ones.
func (r *replica) gatherRanges(reads []payloadRead, cause device.Cause) [][]byte {
	contents := make([][]byte, len(reads))
	first := &rangeGather{replica: r, reads: reads, contents: contents, cause: cause}
	first.run()
	if first.hasMismatch {
		// This includes the reads that other fragments have completed.
		second := &rangeGather{replica: r, reads: reads, contents: make([][]byte, len(reads)), cause: cause, verifiesFragments: true}
		second.run()
		for index, content := range second.contents {
			if content != nil {
				contents[index] = content
			}
		}
	}
	return contents
}

// rangeGather collects parts from the local journal and then from as few peers as it needs.
type rangeGather struct {
	replica           *replica
	reads             []payloadRead
	cause             device.Cause
	verifiesFragments bool

	// contents and fragments are parallel to reads. Only the task of run uses them.
	contents    [][]byte
	fragments   []fragmentSet
	hasMismatch bool

	mutex    sync.Mutex
	answers  []peerAnswer
	answered sched.Signal
}

type peerAnswer struct {
	source *peer
	// indexes are the positions in reads that parts are for. parts is nil after an error.
	indexes []int
	parts   []partRange
}

func (g *rangeGather) run() {
	h := g.replica.host
	g.fragments = make([]fragmentSet, len(g.reads))
	for index, read := range g.reads {
		if g.contents[index] == nil {
			g.addPart(index, h.readLocalPart(read, g.verifiesFragments, g.cause))
		}
	}
	indexes, neededCount := g.listIncomplete()
	if len(indexes) == 0 {
		return
	}
	g.answered = h.scheduler.NewSignal()
	var asked []*peer
	sources := g.replica.listPayloadSources()
	if g.verifiesFragments {
		// Any of them may hold the corrupt fragment.
		neededCount = len(sources)
	}
	for len(indexes) > 0 {
		// A call to a dead peer can outlast the timeout of its liveness.
		asked = slices.DeleteFunc(asked, func(source *peer) bool { return !source.isLive.Load() })
		for len(sources) > 0 && len(asked) < neededCount {
			g.queryPeer(sources[0], indexes)
			asked = append(asked, sources[0])
			sources = sources[1:]
		}
		if len(asked) == 0 {
			return
		}
		isAnswered := g.answered.Wait(context.Background(), readHedgeDelay)
		for _, answer := range g.takeAnswers() {
			asked = slices.DeleteFunc(asked, func(source *peer) bool { return source == answer.source })
			g.addAnswer(answer)
		}
		indexes, neededCount = g.listIncomplete()
		if !isAnswered {
			neededCount = len(asked) + len(sources)
		}
	}
}

// listIncomplete returns the reads without content, and how many more parts the worst of them needs.
func (g *rangeGather) listIncomplete() (indexes []int, neededCount int) {
	for index, content := range g.contents {
		if content == nil {
			indexes = append(indexes, index)
			neededCount = max(neededCount, g.fragments[index].countMissing(), 1)
		}
	}
	return indexes, neededCount
}

func (g *rangeGather) queryPeer(source *peer, indexes []int) {
	reads := make([]payloadRead, len(indexes))
	for position, index := range indexes {
		reads[position] = g.reads[index]
	}
	g.replica.host.scheduler.Go(func() {
		answer := peerAnswer{source: source, indexes: indexes, parts: g.replica.fetchParts(source, reads, g.verifiesFragments, g.cause)}
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.answers = append(g.answers, answer)
		g.answered.Notify()
	})
}

func (g *rangeGather) takeAnswers() []peerAnswer {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	answers := g.answers
	g.answers = nil
	return answers
}

func (g *rangeGather) addAnswer(answer peerAnswer) {
	for position, part := range answer.parts {
		if index := answer.indexes[position]; g.contents[index] == nil && part.tag != noPart {
			g.replica.payloadSource.Store(answer.source)
			g.addPart(index, part)
		}
	}
}

func (g *rangeGather) addPart(index int, part partRange) {
	read, content := g.reads[index], part.content
	if _, length := part.tag.getRange(read.payloadSize, read.offset, read.length); !part.tag.isValid() || len(content) != length {
		return
	}
	if part.tag.isFragment() {
		fragments := &g.fragments[index]
		fragments.add(part.tag, content)
		if fragments.countMissing() > 0 {
			return
		}
		content = fragments.decode(read.payloadSize, read.offset, read.length)
	}
	if wire.Checksum(content) == read.checksum {
		g.contents[index] = content
	} else {
		g.hasMismatch = true
	}
}

// listPayloadSources returns the live peers that may hold payloads, the last useful one first and the demoted ones last.
func (r *replica) listPayloadSources() (sources []*peer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, p := range slices.Concat([]*peer{r.payloadSource.Load()}, r.table.Load().peers, r.payloads.formerHolders) {
		if p != nil && p.isLive.Load() && !slices.Contains(sources, p) {
			sources = append(sources, p)
		}
	}
	slices.SortStableFunc(sources, func(a, b *peer) int { return int(a.getRank(false) - b.getRank(false)) })
	return sources
}

// fetchParts calls rpc.MethodReadParts with the cause, whether to verify fragments, and the reads. The
// response has a tag and bytes for each read.
func (r *replica) fetchParts(source *peer, reads []payloadRead, verifiesFragments bool, cause device.Cause) []partRange {
	body := wire.AppendUvarint(wire.AppendBool(wire.AppendUvarint(nil, cause), verifiesFragments), len(reads))
	for _, read := range reads {
		body = appendUvarints(body, read.id.Term, read.id.Index, uint64(read.payloadSize), uint64(read.offset), uint64(read.length))
		body = wire.AppendUint32(body, read.checksum)
	}
	response, err := r.host.callPeer(source, rpc.MethodReadParts, r.key, body)
	if err != nil {
		return nil
	}
	parts, reader := make([]partRange, len(reads)), wire.NewReader(response)
	for index := range parts {
		parts[index] = partRange{tag: partTag(reader.Byte()), content: reader.Bytes()}
	}
	if reader.Err() != nil {
		return nil
	}
	return parts
}

func (h *Host) handleReadParts(key replicaKey, reader *wire.Reader) (response []byte, err error) {
	cause, verifiesFragments := device.Cause(reader.Int(int(device.CauseCount)-1)), reader.Bool()
	for range reader.Int(maxCallPayloadCount) {
		read := payloadRead{
			id:          journal.PayloadID{Shard: key.shard, Term: reader.Uvarint(), Index: reader.Uvarint()},
			payloadSize: reader.Int(MaxPayloadSize), offset: reader.Int(MaxPayloadSize), length: reader.Int(MaxPayloadSize), checksum: reader.Uint32(),
		}
		if reader.Err() != nil || read.payloadSize == 0 || len(response) > 2*maxCallPayloadSize {
			return nil, wire.ErrMalformed
		}
		part := h.readLocalPart(read, verifiesFragments, cause)
		response = wire.AppendBytes(append(response, byte(part.tag)), part.content)
	}
	return response, reader.Err()
}

// readLocalPart returns the zero partRange if the journal has no intact part.
func (h *Host) readLocalPart(read payloadRead, verifiesFragment bool, cause device.Cause) partRange {
	tag := h.getLocalTag(read.id)
	if tag.isFragment() && verifiesFragment {
		h.verifyPayload(read.id)
	}
	offset, length := read.offset, read.length
	if tag.isFragment() {
		offset, length = tag.getRange(read.payloadSize, offset, length)
	}
	content, err := h.journal.ReadPayload(read.id, offset, length, cause)
	switch {
	case h.getLocalTag(read.id) != tag: // The whole payload has replaced the fragment.
		return h.readLocalPart(read, verifiesFragment, cause)
	case device.IsIOError(err) || err == nil && tag == wholePart && wire.Checksum(content) != read.checksum:
		h.verifyPayload(read.id)
		return partRange{}
	case err != nil:
		return partRange{}
	}
	return partRange{tag: tag, content: content}
}
