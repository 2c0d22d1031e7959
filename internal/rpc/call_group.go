package rpc

import (
	"context"
	"slices"
)

// CallGroup is calls that one task starts together. Those to the same peer leave in one write. Their
// responses outlive their handlers, as the result of Transport.Call does.
type CallGroup struct {
	buffers   *ResponseBuffers
	unflushed []*frameWriter
}

// NewCallGroup returns a group for calls of method. ctx only selects the ResponseBuffers.
func NewCallGroup(ctx context.Context, method Method) *CallGroup {
	return &CallGroup{buffers: findResponseBuffers(ctx, method)}
}

// Flush sends the calls that have been started.
func (g *CallGroup) Flush() {
	for _, writer := range g.unflushed {
		writer.flush(0)
	}
	g.unflushed = nil
}

func (g *CallGroup) queueFrame(writer *frameWriter, header frameHeader, body [][]byte) {
	writer.queueFrame(header, body)
	if !slices.Contains(g.unflushed, writer) {
		g.unflushed = append(g.unflushed, writer)
	}
}
