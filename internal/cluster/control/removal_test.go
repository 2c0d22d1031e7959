package control

import (
	"testing"
	"time"
)

func TestRemovalFailsIfTheNodeHasChangedSinceItsCheck(t *testing.T) {
	current := newTestState(t, 6, 1, 1)
	drained := mustApply(t, current)(planNodeChange(current, DrainNode, 6))
	removal := &AdminRequest{Action: RemoveNode, Node: 6, CheckedVersion: drained.Version}
	if _, err := planAdminChange(drained, removal, time.Time{}); err != nil {
		t.Errorf("the removal of an unchanged node returned %v", err)
	}
	undrained := mustApply(t, drained)(planNodeChange(drained, UndrainNode, 6))
	if _, err := planAdminChange(undrained, removal, time.Time{}); err == nil {
		t.Error("a node is removed although its drain was canceled after the check")
	}
}
