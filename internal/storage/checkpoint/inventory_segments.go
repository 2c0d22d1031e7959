package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/rpc"
)

// ListSegments returns the segments of tiles that have a chunk, the latest first.
func (v *Inventory) ListSegments() []chunkstore.SegmentID {
	ids := slices.SortedFunc(maps.Keys(v.copies), func(a, b chunkstore.SegmentID) int {
		return cmp.Or(cmp.Compare(b.Term, a.Term), cmp.Compare(b.Sequence, a.Sequence))
	})
	return slices.DeleteFunc(ids, IsPart)
}

// ReadChunks returns the chunks of a segment by position, through the last readable one. One that its node cannot read is nil.
func (v *Inventory) ReadChunks(id chunkstore.SegmentID) (chunks [][]byte, _ error) {
	copies := v.copies[id]
	contents, failures := make([][]byte, len(copies)), make([]error, len(copies))
	sched.RunParallel(v.scheduler, len(copies), func(index int) {
		contents[index], failures[index] = v.transport.Call(context.Background(), copies[index].address, rpc.MethodReadUnlocatedChunk, callTimeout, copies[index].id.Append(nil))
	})
	for index, stored := range copies {
		if _, isAnswer := errors.AsType[rpc.RemoteError](failures[index]); isAnswer {
			continue
		} else if failures[index] != nil {
			return nil, failures[index]
		}
		chunks = append(chunks, make([][]byte, max(int(stored.id.Position)+1-len(chunks), 0))...)
		chunks[stored.id.Position] = contents[index]
	}
	return chunks, nil
}
