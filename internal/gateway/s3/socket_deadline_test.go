package s3

import (
	"net"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/transport/rawsocket"
)

type deadlineRecorder struct {
	net.Conn
	reads, writes []time.Time
}

func (r *deadlineRecorder) SetReadDeadline(deadline time.Time) error {
	r.reads = append(r.reads, deadline)
	return nil
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.writes = append(r.writes, deadline)
	return nil
}

func TestSocketSkipsOnlyRedundantDeadlines(t *testing.T) {
	recorder := &deadlineRecorder{}
	socket := &callerSocket{Conn: &rawsocket.Conn{Conn: recorder}}
	var none time.Time
	near, far := time.Now().Add(time.Second), time.Now().Add(time.Hour)
	addSteps := func(count time.Duration) time.Time { return far.Add(count * deadlineResolution) }
	for _, deadline := range []time.Time{none, far, far.Add(time.Millisecond), addSteps(1), addSteps(2), far, near, far, none, none} {
		if err := socket.SetDeadline(deadline); err != nil {
			t.Fatal(err)
		}
	}
	expectedReads := []time.Time{none, addSteps(1), addSteps(3), addSteps(1), near, addSteps(1), none, none}
	if !slices.EqualFunc(recorder.reads, expectedReads, time.Time.Equal) {
		t.Errorf("the read deadlines are %v, expected %v", recorder.reads, expectedReads)
	}
	expectedWrites := []time.Time{far, far.Add(time.Millisecond), addSteps(1), addSteps(2), far, near, far, none}
	if !slices.EqualFunc(recorder.writes, expectedWrites, time.Time.Equal) {
		t.Errorf("the write deadlines are %v, expected %v", recorder.writes, expectedWrites)
	}
}
