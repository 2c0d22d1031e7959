package client

import (
	"strings"

	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// mutationOverhead bounds the encoded header of a mutation, apart from its key and attributes.
const mutationOverhead = 64

// requestLoad is the quantities that the protocol limits in a WriteRequest.
type requestLoad struct {
	count, headerBytes, contentBytes int
}

func (l requestLoad) add(other requestLoad) requestLoad {
	return requestLoad{l.count + other.count, l.headerBytes + other.headerBytes, l.contentBytes + other.contentBytes}
}

// getFraction returns the greatest share of a limit that the load uses.
func (l requestLoad) getFraction(maxContentBytes int) float64 {
	return max(
		float64(l.count)/protocol.MaxMutationCount,
		float64(l.headerBytes)/protocol.MaxWriteHeaderBytes,
		float64(l.contentBytes)/float64(maxContentBytes))
}

func (b *mutationBatch) getLoad(entries []batchEntry) requestLoad {
	var load requestLoad
	for _, entry := range entries {
		mutation := &b.mutations[entry.index]
		load = load.add(requestLoad{1, mutationOverhead + len(mutation.Key) + len(mutation.Info.Attributes), len(mutation.Data)})
		if b.hasTicket && mutation.Kind == protocol.MutationPut {
			load.headerBytes += getContentTypePadding(b.tiles[entry.index].Attributes.ContentType)
		}
	}
	return load
}

// getContentTypePadding extends the encoded size of contentType to that of router.MaxDerivedContentTypeSize bytes.
func getContentTypePadding(contentType string) int {
	const tagAndLengthSize = 3
	var buffer [tagAndLengthSize + router.MaxDerivedContentTypeSize]byte
	return max(len(buffer)-len(appendAttributes(buffer[:0], &Attributes{ContentType: contentType})), 0)
}

// planRequests splits shardBatches into requests, and returns sequences of them. Sequences may run
// in parallel. Consecutive requests of one sequence share a key, so they must run in order.
func (b *mutationBatch) planRequests(shardBatches []shardBatch, maxContentBytes int) [][]shardBatch {
	if b.method != rpc.MethodWriteDirect {
		maxContentBytes = min(maxContentBytes, protocol.MaxWriteBytes)
	}
	sequences := make([][]shardBatch, 0, len(shardBatches))
	for _, whole := range shardBatches {
		for start := 0; start < len(whole.entries); {
			end := start + b.countNextRequest(whole.entries[start:], maxContentBytes)
			request := shardBatch{whole.shard, whole.entries[start:end]}
			if last := len(sequences) - 1; start > 0 && whole.entries[start-1].routingKey == whole.entries[start].routingKey {
				sequences[last] = append(sequences[last], request)
			} else {
				sequences = append(sequences, []shardBatch{request})
			}
			start = end
		}
	}
	return sequences
}

// countNextRequest returns the number of entries in the next request: as many whole locality
// prefixes as fit, or else an equal share of the first one, so that no request is a small remainder.
func (b *mutationBatch) countNextRequest(entries []batchEntry, maxContentBytes int) int {
	var load requestLoad
	for load.count < len(entries) {
		rest := entries[load.count:]
		extended := load.add(b.getLoad(rest[:countLocality(rest)]))
		if fraction := extended.getFraction(maxContentBytes); fraction > 1 {
			if load.count > 0 {
				break
			}
			return b.countShare(entries, fraction/float64(int(fraction)+1), maxContentBytes)
		}
		load = extended
	}
	return load.count
}

// countShare returns the number of entries that reach targetFraction of the limits.
func (b *mutationBatch) countShare(entries []batchEntry, targetFraction float64, maxContentBytes int) int {
	load := b.getLoad(entries[:1])
	for load.count < len(entries) && load.getFraction(maxContentBytes) < targetFraction {
		extended := load.add(b.getLoad(entries[load.count : load.count+1]))
		if extended.getFraction(maxContentBytes) > 1 {
			break
		}
		load = extended
	}
	return load.count
}

// countLocality returns the number of leading entries that have the first one's locality prefix.
func countLocality(entries []batchEntry) int {
	// The locality includes the hash, which separates a prefix from those that it contains.
	locality := string(entries[0].routingKey.GetLocality())
	count := 1
	for count < len(entries) && strings.HasPrefix(string(entries[count].routingKey), locality) {
		count++
	}
	return count
}
