package client

import (
	"context"
	"sync"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/transport/rpc"
)

// readResponse is what the router has returned for the read with index.
type readResponse struct {
	index  int
	reader *wire.Reader
	err    error
}

// runReads keeps up to limit of count reads in flight, until all have ended or ctx is done. It repeats a
// read if accept says so. It needs no further task, and the requests to one node leave in one write.
func (c *Client) runReads(ctx context.Context, group *rpc.CallGroup, count, limit int, prepare func(index int) *router.Read, accept func(readResponse) (isRepeated bool)) {
	responses := &responseQueue{signal: c.scheduler.NewSignal()}
	start := func(index int) {
		read := prepare(index)
		read.Handler = func(reader *wire.Reader, err error) { responses.add(readResponse{index, reader, err}) }
		c.router.StartRead(ctx, group, read, c.timeout)
	}
	for startedCount, endedCount := 0, 0; endedCount < count && ctx.Err() == nil; {
		for ; startedCount < min(count, endedCount+limit); startedCount++ {
			start(startedCount)
		}
		group.Flush()
		for _, response := range responses.take(ctx) {
			if accept(response) {
				start(response.index)
			} else {
				endedCount++
			}
		}
	}
	group.Flush()
}

// responseQueue passes responses to the task that waits for a batch.
type responseQueue struct {
	signal    sched.Signal
	mutex     sync.Mutex
	responses []readResponse
}

func (q *responseQueue) add(response readResponse) {
	q.mutex.Lock()
	q.responses = append(q.responses, response)
	q.mutex.Unlock()
	q.signal.Notify()
}

// take waits for responses or for the end of ctx. Its result may be empty.
func (q *responseQueue) take(ctx context.Context) []readResponse {
	q.signal.Wait(ctx, sched.Forever)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	responses := q.responses
	q.responses = nil
	return responses
}
