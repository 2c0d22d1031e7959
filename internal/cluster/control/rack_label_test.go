package control

import (
	"log/slog"
	"testing"

	"stripeseal/internal/base/sched"
)

func TestStoredSpellingOfARackIsCorrectedWithoutAHeartbeat(t *testing.T) {
	current, _ := changeRack(t, newTestState(t, 21, 7, 8), 0, "0 ")
	monitor := &leader{config: &AgentConfig{Scheduler: sched.Real{}, Logger: slog.Default()}}
	current = mustApply(t, current)(monitor.planNodeStates(current, 0, 0, 0), nil)
	if label := current.Nodes[0].Rack; label != "0" || buildRing(current.nodeRecords).hasCrowdedRack() {
		t.Errorf("the label is %q, expected that of the rack's other nodes, and a separated rack", label)
	}
}

func TestJoiningNodeTakesTheSpellingOfItsRack(t *testing.T) {
	current := newTestState(t, 21, 7, 8)
	request := &joinRequest{Location: Location{Address: "new:1", Rack: "0 "}, Incarnation: 7}
	joined := mustApply(t, current)(planJoin(current, request)).Nodes[21]
	if request.copyTo(&joined); joined.Rack != "0" {
		t.Errorf("after its first heartbeat the node has the label %q", joined.Rack)
	}
}
