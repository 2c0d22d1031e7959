package rpc

import (
	"context"
	"encoding/binary"
	"math"
)

// A body of several MiB that is written at once fills the queues of the links on its path, and every
// small message waits behind it. Paced calls have a connection of their own, on which the kernels of
// both ends space the packets. See journal/bulk-traffic.md.

// methodSetRate is a message to the connection's acceptor: 4 bytes with the bytes a second at which it
// may send. An acceptor that does not know the method ignores it.
const methodSetRate Method = 255

// minPacingRate keeps the gap between two of the largest packets far below SilenceTimeout.
const minPacingRate = 1 << 20

type pacingKey struct{}

// WithPacing returns a context in which the request and the response of a Transport.Call each travel
// at bytesPerSecond. Concurrent calls add their rates. A rate of 0 returns ctx.
func WithPacing(ctx context.Context, bytesPerSecond int64) context.Context {
	if bytesPerSecond == 0 {
		return ctx
	}
	return context.WithValue(ctx, pacingKey{}, max(bytesPerSecond, minPacingRate))
}

// getPacingRate returns 0 for a call that is not paced.
func getPacingRate(ctx context.Context) int64 {
	rate, _ := ctx.Value(pacingKey{}).(int64)
	return rate
}

// changePacingRate adds a call's rate when it starts, and subtracts it when it ends.
func (c *outgoingConnection) changePacingRate(change int64) {
	c.mutex.Lock()
	c.pacingRate += change
	if c.pacingRate == 0 {
		// The last rate stays, for the bytes of a call that has timed out.
		c.mutex.Unlock()
		return
	}
	if c.socket != nil {
		c.socket.setPacingRate(c.pacingRate)
	}
	body := binary.LittleEndian.AppendUint32(nil, uint32(min(c.pacingRate, math.MaxInt32)))
	c.writer.queueFrame(frameHeader{size: len(body), kind: frameMessage, method: methodSetRate}, [][]byte{body})
	c.mutex.Unlock()
	c.writer.flush(0)
}

// isRateMessage reports whether header is that of a node's methodSetRate.
func (c *incomingConnection) isRateMessage(header frameHeader) bool {
	return header.kind == frameMessage && header.method == methodSetRate && header.size == 4 && c.accessKey == ""
}

func (c *incomingConnection) applyRateMessage(body []byte) {
	c.socket.setPacingRate(int64(binary.LittleEndian.Uint32(body)))
}

func (s *socket) setPacingRate(bytesPerSecond int64) {
	// An error means that the socket is closed.
	_ = s.raw.Control(func(descriptor uintptr) {
		setMaxPacingRate(int(descriptor), int(min(max(bytesPerSecond, minPacingRate), math.MaxInt32)))
	})
}
