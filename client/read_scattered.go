package client

import (
	"context"
	"sync/atomic"

	"stripeseal/internal/protocol"
	"stripeseal/internal/rpc"
	"stripeseal/internal/sched"
	"stripeseal/internal/wire"
)

// A batch with few keys in each shard would spend most of its time on a goroutine and a system call
// for each request. Its first attempts therefore share both. See journal/cached-reads.md.
const (
	// maxScatteredKeyCount is the mean size of a request up to which a batch is scattered.
	maxScatteredKeyCount     = 16
	maxScatteredRequestCount = 256
)

// scatteredRead is the first attempt of one request. Its handler sets reader and err.
type scatteredRead struct {
	shardBatch
	request protocol.ReadRequest
	reader  *wire.Reader
	err     error
}

// readScattered sends requests together, and returns their unfinished parts.
func (c *Client) readScattered(ctx context.Context, batch protocol.ReadRequest, requests []shardBatch, results []Result) (unfinished []shardBatch) {
	if ctx.Err() != nil {
		return requests
	}
	var (
		reads        = make([]scatteredRead, 0, len(requests))
		group        = rpc.NewCallGroup(ctx, protocol.MethodRead)
		finished     = c.scheduler.NewSignal()
		pendingCount atomic.Int64
	)
	for _, request := range requests {
		leave, err := c.router.EnterReadWindow(ctx, request.shard, len(request.entries), 0)
		if err != nil {
			unfinished = append(unfinished, request)
			continue
		}
		reads = append(reads, scatteredRead{shardBatch: request, request: selectKeys(batch, request.entries)})
		read := &reads[len(reads)-1]
		pendingCount.Add(1)
		c.router.StartCall(group, request.shard, protocol.MethodRead, c.timeout, func(reader *wire.Reader, err error) {
			leave()
			if read.reader, read.err = reader, err; pendingCount.Add(-1) == 0 {
				finished.Notify()
			}
		}, read.request.Encode()...)
	}
	for group.Flush(); pendingCount.Load() > 0; {
		if !finished.Wait(ctx, sched.Forever) {
			return requests
		}
	}
	for index := range reads {
		read := &reads[index]
		decoded, err := decodeReads(read.shard, &read.request, read.reader, read.err)
		if err != nil {
			failEntries(read.entries, results, err)
		} else if rest := acceptReads(decoded, batch.IsInfoOnly, read.entries, results); len(rest) > 0 {
			unfinished = append(unfinished, shardBatch{read.shard, rest})
		}
	}
	return unfinished
}
