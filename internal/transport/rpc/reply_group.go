package rpc

import (
	"sync"
	"time"
)

// A timer is too coarse for a delay below minReplyDelay.
const minReplyDelay, maxReplyDelay = time.Millisecond, 16 * time.Millisecond

// replyGroup is the MethodRead calls that have arrived together, and that are usually parts of one viewport. So that
// they share a packet, a response waits for the others, but for at most half of the time that it has taken itself.
// See journal/decisions/read-bursts.md.
type replyGroup struct {
	connection *incomingConnection
	arrivedAt  time.Duration

	mutex           sync.Mutex
	unansweredCount int
	// timer is nil unless a response waits.
	timer *time.Timer
}

// selectReplier is called by the reader, once for each admitted request.
func (c *incomingConnection) selectReplier(method Method) replier {
	if method != MethodRead {
		return c
	}
	if c.replyGroup == nil {
		c.replyGroup = &replyGroup{connection: c, arrivedAt: getMonotonicTime()}
	}
	c.replyGroup.addUnanswered(1)
	return c.replyGroup
}

func (g *replyGroup) addUnanswered(count int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.unansweredCount += count
}

func (g *replyGroup) queueReply(header frameHeader, body [][]byte) {
	g.connection.queueReply(header, body)
	g.addUnanswered(-1)
}

func (g *replyGroup) flushReplies(isComplete bool) {
	if !g.startDelay() {
		g.connection.flushReplies(isComplete)
	}
}

// startDelay reports whether the timer will flush the queued responses.
func (g *replyGroup) startDelay() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.unansweredCount == 0 || g.connection.writer.queuedSize.Load() >= readBufferSize {
		if g.timer != nil {
			g.timer.Stop()
			g.timer = nil
		}
		return false
	}
	if delay := (getMonotonicTime() - g.arrivedAt) / 2; g.timer == nil && delay >= minReplyDelay {
		g.timer = time.AfterFunc(min(delay, maxReplyDelay), g.endDelay)
	}
	return g.timer != nil
}

func (g *replyGroup) endDelay() {
	g.mutex.Lock()
	g.timer = nil
	g.mutex.Unlock()
	g.connection.flushReplies(true)
}
