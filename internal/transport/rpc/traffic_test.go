package rpc

import (
	"slices"
	"testing"
)

func TestTrafficIsCountedByMethod(t *testing.T) {
	caller, callee := startNode(t, Config{}), startNode(t, Config{})
	const callCount, bodySize = 3, 100
	for range callCount {
		if _, err := caller.Call(t.Context(), callee.GetAddress(), methodNodeEcho, testTimeout, make([]byte, bodySize)); err != nil {
			t.Fatal(err)
		}
	}
	for kind, endpoint := range map[string]*Endpoint{"request": caller, "response": callee} {
		sent := endpoint.GetTraffic().Sent
		if !slices.ContainsFunc(sent, func(counts SentTraffic) bool {
			// A frame may share the write of a ping or a pong.
			return counts.WriteCount <= callCount &&
				counts == SentTraffic{int(methodNodeEcho), kind, callCount, callCount * (frameHeaderSize + bodySize), counts.WriteCount}
		}) {
			t.Errorf("sent %+v, expected %d frames of kind %s", sent, callCount, kind)
		}
	}
	if traffic := caller.GetTraffic(); traffic.DialCount != 1 || traffic.DialedCount != 1 || callee.GetTraffic().AcceptedCount != 1 {
		t.Errorf("the caller has %+v and the callee %+v, expected one connection", traffic, callee.GetTraffic())
	}
}
