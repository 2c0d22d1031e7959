package rpc

import (
	"time"
)

// This file detects an unresponsive peer, and times calls out.

const (
	// pingDelay is how long a call waits without traffic from the peer before a ping is sent.
	pingDelay = 100 * time.Millisecond
	// A connection without a waiting call is checked only when it is used: by a ping after
	// lazyPingDelay without traffic from the peer, which then has lazyPingTimeout to answer.
	lazyPingDelay   = 2 * time.Second
	lazyPingTimeout = 2 * SilenceTimeout
)

// recordUse closes the connection if the answer to a ping is overdue. It requires c.mutex.
func (c *outgoingConnection) recordUse(now time.Duration) {
	c.usedAt = now
	if c.pingedAt > c.getLastReceivedAt() && now-c.pingedAt >= lazyPingTimeout && len(c.calls) == 0 {
		c.closeLocked(errPeerUnresponsive)
	}
}

// startPing reports whether the caller must send a ping, because none is outstanding. It requires
// c.mutex.
func (c *outgoingConnection) startPing(now time.Duration) bool {
	if c.socket == nil || c.pingedAt > c.getLastReceivedAt() {
		return false
	}
	c.pingedAt = now
	return true
}

func (c *outgoingConnection) getLastReceivedAt() time.Duration {
	return time.Duration(c.lastReceivedAt.Load())
}

func (c *outgoingConnection) recordRead(isPartial bool) {
	c.lastReceivedAt.Store(int64(getMonotonicTime()))
	c.isReceiving.Store(isPartial)
}

func (c *outgoingConnection) sendPing() { c.writer.writeFrame(frameHeader{kind: framePing}, nil, 0) }

// sweepCalls applies timeouts and SilenceTimeout, and reports whether calls remain.
func (c *outgoingConnection) sweepCalls(now time.Duration) (hasCalls, needsPing bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previousSweepAt := c.silenceCheckedAt
	if lastReceivedAt := c.getLastReceivedAt(); lastReceivedAt > c.silenceCheckedAt {
		c.silence, c.silenceCheckedAt = 0, lastReceivedAt
	}
	// A late sweep means that this process was paused or starved, which is not the peer's silence.
	if !c.isStalledLocally() {
		c.silence += min(max(now-c.silenceCheckedAt, 0), 2*sweepInterval)
	}
	c.silenceCheckedAt = now
	hadCalls := len(c.calls) > 0
	if hadCalls && c.silence >= SilenceTimeout && c.silence >= c.getTransferSilenceTimeout() {
		c.closeLocked(errPeerUnresponsive)
	}
	hasTimedOut := false
	// A transfer without progress ends as a silence.
	isTransferring := c.excludesTransfers && (c.isReceiving.Load() || c.writer.queuedSize.Load() > 0 || hadCalls && c.socket != nil && c.socket.hasSendBacklog())
	for callID, call := range c.calls {
		if isTransferring {
			elapsed := max(now-max(previousSweepAt, call.startedAt), 0)
			call.startedAt, call.transferTime = call.startedAt+elapsed, call.transferTime+elapsed
		}
		if now-call.startedAt >= call.timeout || c.checkHandlerTimeout(call, now) {
			hasTimedOut = true
			delete(c.calls, callID)
			go call.finish(nil, ErrTimeout)
		}
	}
	needsPing = hadCalls && (c.silence >= pingDelay || hasTimedOut) && c.startPing(now)
	c.isSwept = len(c.calls) > 0
	return c.isSwept, needsPing
}

// checkHandlerTimeout reports whether the handler of call has had its whole timeout, which transfers would hide
// on a busy connection. Frames arrive in order, so the answers to later calls prove it. It requires c.mutex.
func (c *outgoingConnection) checkHandlerTimeout(call *pendingCall, now time.Duration) bool {
	// Concurrent calls may enter the writer's queue in either order, so the later one needs a margin.
	if call.deliveredAt == 0 && c.answeredQueuedAt > call.getQueuedAt()+SilenceTimeout {
		call.deliveredAt = now
	}
	return call.deliveredAt != 0 && c.answeredQueuedAt-call.deliveredAt >= call.timeout
}

// getTransferSilenceTimeout returns how long a silence may last in a long transfer, which would be costly to repeat.
// Retransmissions on a slow link exceed SilenceTimeout. It requires c.mutex.
func (c *outgoingConnection) getTransferSilenceTimeout() (timeout time.Duration) {
	const maxTransferSilence = 5 * time.Second
	for _, call := range c.calls {
		timeout = max(timeout, min(call.transferTime/2, maxTransferSilence))
	}
	return timeout
}

// isStalledLocally reports whether an unresponsive connection waits for its own reader or writer. Timers,
// and so the sweeps, overtake the run queue of an overloaded process. It requires c.mutex.
func (c *outgoingConnection) isStalledLocally() bool {
	previousCount := c.sweptBatchCount
	if c.sweptBatchCount = c.writer.batchCount.Load(); c.socket == nil || c.silence < pingDelay {
		return false
	}
	isReadable, isWritable := c.socket.getReadiness()
	return isReadable || isWritable && c.sweptBatchCount == previousCount && c.writer.queuedSize.Load() > 0
}
