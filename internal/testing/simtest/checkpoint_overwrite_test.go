package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// Every tile is overwritten, and the SSDs are lost before a checkpoint has that.
func TestOverwrittenSegmentsStayUntilTheNextCheckpoint(t *testing.T) {
	isFailing := false
	options := simcluster.Options{ShardCount: 1, Configure: func(config *node.Config) { config.Transport = partRejector{config.Transport, &isFailing} }}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		stagedBytes, undo := s.waitForCheckpoints().StagedBytes, s.allowUndo()
		isFailing = true
		s.writeSlides("old")
		s.Sleep(10 * time.Second)
		loseSSDs(s.Machines)
		isFailing = false
		undo()
		s.requireRecovery(true, "its checkpoint")
		var lostBytes int64
		for _, key := range s.listUnreadable() {
			lostBytes += int64(len(s.allowed[key][0]))
		}
		if lostBytes > stagedBytes {
			s.Fatalf("%d bytes of the first contents are unreadable, but only %d were staged", lostBytes, stagedBytes)
		}
		s.requireListed()
	})
}
