package writehistory

import (
	"slices"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/transport/protocol"
)

const (
	// A generation is full with Limits.GenerationWriteCount writes, or maxGenerationKeyCount keys. It also ends after
	// generationDuration, once it has the minKeyCounts of its log.
	maxGenerationKeyCount = 1 << 18
	generationDuration    = 5 * time.Minute
)

// generation is consecutive writes of one log. Once it is summarized, it has only fingerprints of their invocation IDs.
type generation struct {
	id generationID
	// encoded only grows, so a slice of it stays valid. The store has its first storedSize bytes.
	encoded    []byte
	storedSize int

	writeCount, keyCount int
	firstModifiedAt      int64
	// hasInvocationID means that a write has an invocation ID or a digest.
	hasInvocationID bool
	last            Write
	index           generationIndex

	isSummarized bool
	// fingerprints is sorted.
	fingerprints []uint32
}

// generationID identifies a generation in a History and in the store.
type generationID struct {
	log    Log
	number uint32
}

// generationIndex is the decoded form of the first decodedSize bytes of a generation. It is extended by lookups, so only
// a leader has one.
type generationIndex struct {
	decodedSize int
	writes      []Write
	keys        []indexedKey
	// numbers maps a key's hash to its last change, and the result of hashAttempt to that attempt. The results of hashConnection
	// and hashGatewayProcess map to their last writes.
	// A number is one more than an index in keys.
	numbers map[uint64]int32
}

type indexedKey struct {
	KeyResult
	writeIndex int32
	// previousNumber is that of the key's previous change in the generation, or 0.
	previousNumber int32
}

// hashAttempt combines a key with the short invocation ID or the call hash of a write.
func hashAttempt(keyHash, callID uint64) uint64 { return keyHash ^ callID*0x9e3779b97f4a7c15 }

func addContent(callID uint64, contentHash uint32) uint64 { return callID ^ uint64(contentHash)<<32 }

func (g *generation) add(write *Write, results []KeyResult) {
	g.encoded = write.append(g.encoded, &g.last, results)
	g.countWrite(write, results)
}

func (g *generation) countWrite(write *Write, results []KeyResult) {
	if g.writeCount == 0 {
		g.firstModifiedAt = write.ModifiedAt
	}
	g.hasInvocationID = g.hasInvocationID || write.InvocationID.IsSet()
	g.writeCount, g.keyCount, g.last = g.writeCount+1, g.keyCount+len(results), *write
}

// isFull reports whether a write with the given ModifiedAt starts the next generation.
func (g *generation) isFull(modifiedAt int64, limits Limits) bool {
	isOld := modifiedAt-g.firstModifiedAt >= generationDuration.Milliseconds() && g.keyCount >= minKeyCounts[g.id.log]
	return isOld || g.isSummarized || g.writeCount >= limits.getGenerationWriteCount() || g.keyCount >= maxGenerationKeyCount
}

// visitWrites decodes encoded, which follows the write previous. The arguments of visit are valid until it returns.
func visitWrites(encoded []byte, previous Write, visit func(*Write, []KeyResult)) error {
	reader := wire.NewReader(encoded)
	var results []KeyResult
	for reader.Len() > 0 {
		results = previous.readNext(reader, results[:0])
		visit(&previous, results)
	}
	return reader.Err()
}

// getIndex returns the index of all writes so far.
func (g *generation) getIndex() *generationIndex {
	index := &g.index
	if index.decodedSize == len(g.encoded) {
		return index
	}
	var previous Write
	if len(index.writes) > 0 {
		previous = index.writes[len(index.writes)-1]
	} else {
		index.numbers = make(map[uint64]int32, g.keyCount)
	}
	_ = visitWrites(g.encoded[index.decodedSize:], previous, index.add) // History.finishLoad has checked the encoding.
	index.decodedSize = len(g.encoded)
	return index
}

func (x *generationIndex) add(write *Write, results []KeyResult) {
	// Only a write with a digest, or of level 2, has both.
	if write.CallHash != 0 && write.InvocationID.IsSet() && len(results) > 0 {
		number := int32(len(x.keys) + 1)
		x.numbers[hashConnection(write)], x.numbers[hashGatewayProcess(write.InvocationID.GetResponseID())] = number, number
	}
	for _, result := range results {
		added, number := indexedKey{KeyResult: result, writeIndex: int32(len(x.writes))}, int32(len(x.keys)+1)
		if write.InvocationID.IsSet() {
			x.numbers[hashAttempt(result.keyHash, write.InvocationID.GetShortID())] = number
		}
		if write.CallHash != 0 && result.outcome == protocol.OutcomeOK {
			x.numbers[hashAttempt(result.keyHash, uint64(write.CallHash))] = number
		}
		// Requests with other contents can share a signature, and must not hide this one.
		if write.CallHash != 0 && write.ContentHash != 0 && result.outcome == protocol.OutcomeOK {
			x.numbers[hashAttempt(result.keyHash, addContent(uint64(write.CallHash), write.ContentHash))] = number
		}
		if result.isChange() {
			added.previousNumber, x.numbers[result.keyHash] = x.numbers[result.keyHash], number
		}
		x.keys = append(x.keys, added)
	}
	x.writes = append(x.writes, *write)
}

// getKey returns nil for both if number is 0.
func (x *generationIndex) getKey(number int32) (*indexedKey, *Write) {
	if number == 0 {
		return nil, nil
	}
	key := &x.keys[number-1]
	return key, &x.writes[key.writeIndex]
}

// summarize drops the writes, after it has passed each to visit.
func (g *generation) summarize(visit func(*Write, []KeyResult)) {
	var fingerprints []uint32
	_ = visitWrites(g.encoded, Write{}, func(write *Write, results []KeyResult) { // As in getIndex.
		if write.InvocationID.IsSet() {
			fingerprints = append(fingerprints, uint32(write.InvocationID.GetShortID()))
		}
		visit(write, results)
	})
	slices.Sort(fingerprints)
	*g = generation{id: g.id, last: g.last, isSummarized: true, fingerprints: slices.Clone(slices.Compact(fingerprints))}
}
