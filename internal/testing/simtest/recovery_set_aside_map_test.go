package simtest

import (
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// corruptJournals cuts the power of machines at once, and starts them so that they set their state aside.
func corruptJournals(machines []*simcluster.Machine) {
	for _, machine := range machines {
		machine.Kill()
		machine.SSD.CorruptBytes("journal.manifest", 0, 2*device.BlockSize)
	}
	startIfStopped(machines...)
}

// No checkpoint has the second bucket, and neither has the node that was stopped before.
func TestRecoveryReadsTheMapInSetAsideState(t *testing.T) {
	t.Parallel()
	for name, stoppedCount := range map[string]int{"every node is empty": 0, "a node has an older map": 1} {
		t.Run(name, func(t *testing.T) {
			isFailing, options := false, singleShardOptions
			options.Configure = func(config *node.Config) { config.Transport = partRejector{config.Transport, &isFailing} }
			runRecoveryScenario(t, options, func(s *recoveryScenario) {
				s.waitForCheckpoints()
				isFailing = true
				for _, machine := range s.Machines[:stoppedCount] {
					machine.Kill()
					s.Sleep(2 * failoverTime)
				}
				s.Require(s.client.CreateBucket(background, "second"))
				s.Require(getError(s.client.Put(background, "second", client.Tile{Key: "study/0", Data: []byte("content")})))
				s.Sleep(time.Second)
				expected := s.findNewestMap().Buckets["second"].CreatedAt
				corruptJournals(s.Machines[stoppedCount:])
				isFailing = false
				startIfStopped(s.Machines...)
				s.Sleep(time.Second)
				s.requireRecovery(true, "Recovered groups")
				// A recovery also creates a missing bucket that has tiles.
				if createdAt := s.findNewestMap().Buckets["second"].CreatedAt; !createdAt.Equal(expected) {
					s.Fatalf("the second bucket was created at %v, expected %v", createdAt, expected)
				}
				if data, _, err := s.client.Get(background, "second", "study/0"); string(data) != "content" {
					s.Fatalf("the tile in the second bucket has %q and error %v, expected its content", data, err)
				}
				s.verifyRecovered(0)
			})
		})
	}
}

func TestRecoveryWithoutACheckpointReadsTheMapInSetAsideState(t *testing.T) {
	rejectCheckpoints := func(config *node.Config) { config.Transport = partRejector{config.Transport, new(true)} }
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5, Configure: rejectCheckpoints}, func(s *recoveryScenario) {
		corruptJournals(s.Machines)
		for _, machine := range s.Machines[2:] {
			s.Sleep(time.Second)
			machine.Kill()
		}
		if output, err := s.recoverAsNode(false, simcluster.NodeSecret); err == nil {
			s.Fatalf("recover has planned with the maps of 2 of 5 nodes:\n%s", output)
		}
		startIfStopped(s.Machines...)
		s.Sleep(time.Second)
		s.requireRecovery(true, "the newest map", "Recovered groups")
		s.verifyRecovered(0)
	})
}
