package rpc

import "sync/atomic"

// methodNumberCount exceeds the number of every method. See methods.go.
const methodNumberCount = 512

// trafficKinds names the frames that are counted separately.
var trafficKinds = [...]string{"request", "message", "ping", "pong", "response"}

// SentTraffic is what an Endpoint has queued for other processes, for one method and kind of frame.
type SentTraffic struct {
	// MethodNumber is the method without its flags. It is 0 for pings and pongs.
	MethodNumber int
	// Kind is request, message, ping, pong or response.
	Kind                  string
	FrameCount, ByteCount int64
	// WriteCount counts the socket writes that began with such a frame.
	WriteCount int64
}

// Traffic is an Endpoint's counts since its start.
type Traffic struct {
	// Sent omits what has no frames.
	Sent      []SentTraffic
	DialCount int64
	// DialedCount and AcceptedCount are the open connections.
	DialedCount, AcceptedCount int
}

type frameCounters struct {
	frameCount, byteCount, writeCount atomic.Int64
}

type trafficCounters struct {
	frames    [methodNumberCount][len(trafficKinds)]frameCounters
	dialCount atomic.Int64
}

func (t *trafficCounters) getCounters(header frameHeader) *frameCounters {
	return &t.frames[header.method%methodNumberCount][min(header.kind, frameResponse)-frameRequest]
}

// GetTraffic returns the counts for the node's metrics.
func (e *Endpoint) GetTraffic() Traffic {
	traffic := Traffic{DialCount: e.traffic.dialCount.Load()}
	for number := range methodNumberCount {
		for index, kind := range trafficKinds {
			if counters := &e.traffic.frames[number][index]; counters.frameCount.Load() > 0 {
				traffic.Sent = append(traffic.Sent, SentTraffic{number, kind, counters.frameCount.Load(), counters.byteCount.Load(), counters.writeCount.Load()})
			}
		}
	}
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	for _, connection := range e.outgoing {
		if !connection.isClosed.Load() {
			traffic.DialedCount++
		}
	}
	traffic.AcceptedCount = len(e.incoming)
	return traffic
}
