package simtest

import (
	"errors"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/testing/simcluster"
)

// The leader cannot read the chunks of one node that the map has as up, for longer than five attempts.
func TestAdoptionKeepsOrphansUntilItSucceeds(t *testing.T) {
	var interceptor callInterceptor
	runWithStaleSurvivor(t, simcluster.Options{Seed: 1, Configure: interceptor.configureNode}, func(s *recoveryScenario, others []*simcluster.Machine) {
		linkErr := errors.New("no route to host")
		interceptor.intercept = func(call interceptedCall) error {
			if call.isOrphanRead() && call.target == others[0].Address {
				return linkErr
			}
			return nil
		}
		s.requireRecovery(true, "it continues from node")
		s.Sleep(time.Minute)
		listErr := s.newCommand(nil).VisitUnreadable(background, func(_, _ string) {})
		interceptor.intercept = nil
		s.Sleep(30 * time.Second)
		s.requireNoneLost()
		if listErr == nil || !strings.Contains(listErr.Error(), linkErr.Error()) {
			s.Fatalf("VisitUnreadable returned %v during the fault, expected an error with %q", listErr, linkErr)
		}
	})
}

// Four nodes cannot store a stripe. The command must end nevertheless.
func TestCopyFromAnUndoneShardResumesWhenNodesReturn(t *testing.T) {
	runWithUndoneSplit(t, &callInterceptor{}, func(s *recoveryScenario, _ []string) {
		s.Machines[4].Kill()
		s.Machines[5].Kill()
		s.requireRecovery(true, "it continues from node")
		s.Sleep(time.Minute)
		startIfStopped(s.Machines...)
		s.Sleep(time.Minute)
		s.requireNoneLost()
	})
}
