package rpc

import (
	"testing"
	"time"
)

// newQueueingConnection returns a connection whose writer has no socket, and so keeps its frames.
func newQueueingConnection() *incomingConnection {
	return &incomingConnection{writer: new(Endpoint).newWriter(nil)}
}

func TestResponseWaitsOnlyForTheReadsThatArrivedWithIt(t *testing.T) {
	c := newQueueingConnection()
	group := c.selectReplier(MethodRead).(*replyGroup)
	c.selectReplier(MethodRead)
	if c.selectReplier(MethodWrite) != replier(c) {
		t.Error("a write has joined the group")
	}
	c.recordRead(false)
	c.selectReplier(MethodRead)
	group.queueReply(frameHeader{kind: frameResponse}, nil)
	if group.arrivedAt = getMonotonicTime() + time.Hour; group.startDelay() {
		t.Error("a fast response waits")
	}
	if group.arrivedAt = -time.Hour; !group.startDelay() {
		t.Error("a slow response does not wait for the other")
	}
	if group.queueReply(frameHeader{kind: frameResponse}, nil); group.startDelay() {
		t.Error("the last response of the group waits")
	}
}

func TestHungReadDoesNotKeepTheResponsesOfItsGroup(t *testing.T) {
	caller, callee := startNode(t, Config{}), openEndpoint(t, Config{ListenAddress: "127.0.0.1:0", NodeSecret: testNodeSecret})
	callee.Handle(MethodRead, func(request Request) ([][]byte, error) {
		if len(request.Body) == 0 {
			<-t.Context().Done()
		}
		time.Sleep(4 * minReplyDelay)
		return nil, nil
	})

	errs := make(chan error, 2)
	var group CallGroup
	for size := range 2 {
		caller.StartCall(&group, callee.GetAddress(), MethodRead, testTimeout, func(_ []byte, err error) { errs <- err }, make([]byte, size))
	}
	connection := getMainConnection(caller, callee)
	connection.mutex.Lock()
	connection.pingedAt = time.Hour // No ping is sent, whose pong would flush the response.
	connection.mutex.Unlock()
	group.Flush()
	if err := <-errs; err != nil {
		t.Error(err)
	}
}

func TestOnlyAFrameThatIsStillArrivingGetsAPong(t *testing.T) {
	for _, isPartial := range []bool{false, true} {
		c := newQueueingConnection()
		c.pongedAt = -time.Hour
		c.recordRead(true)
		c.recordDrain(isPartial)
		if hasPong := c.writer.queuedSize.Load() > 0; hasPong != isPartial {
			t.Errorf("a pong is queued: %v, expected %v", hasPong, isPartial)
		}
	}
}
