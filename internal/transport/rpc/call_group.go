package rpc

import "slices"

// CallGroup is calls that one task starts together. Those to the same peer leave in one write. Their
// responses outlive their handlers, as the result of Transport.Call does. The zero value is empty.
type CallGroup struct {
	// Buffers, unless nil, owns the responses.
	Buffers *ResponseBuffers
	// IsBorrowing makes each response valid only until its handler returns, as outside a group.
	IsBorrowing bool

	unflushed []*frameWriter
	// busyCount is the argument of flush. Only a group of one call waits for the frames of other tasks.
	busyCount int
}

// Flush sends the calls that have been started.
func (g *CallGroup) Flush() {
	for _, writer := range g.unflushed {
		writer.flush(g.busyCount)
	}
	g.unflushed = g.unflushed[:0]
}

// queueFrame takes the number of calls in progress on the connection of writer.
func (g *CallGroup) queueFrame(writer *frameWriter, header frameHeader, body [][]byte, callCount int) {
	writer.queueFrame(header, body)
	g.busyCount = 0
	if len(g.unflushed) == 0 {
		g.busyCount = callCount
	}
	if !slices.Contains(g.unflushed, writer) {
		g.unflushed = append(g.unflushed, writer)
	}
}
