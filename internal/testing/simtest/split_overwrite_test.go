package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// overwriteDuringSplit overwrites sealed tiles of the child's range until it is published, and returns their keys.
func (s *recoveryScenario) overwriteDuringSplit() (keys []string) {
	s.waitForCheckpoints()
	s.startSplit()
	for len(s.findNewestMap().PendingShards) == 0 {
		s.Sleep(time.Millisecond)
	}
	for index := 0; len(s.findNewestMap().Shards) == 1; index++ {
		keys = append(keys, fmt.Sprintf("old-%d/%03d", 3+index%2, 2+index/2%97))
		s.putTiles([]client.Tile{{Key: keys[index], Data: fmt.Append(nil, "version ", index)}})
		s.Sleep(2 * time.Millisecond)
	}
	return keys
}

func TestOverwriteDuringASplitOutlivesEverySSD(t *testing.T) {
	runRecoveryScenario(t, splittingOptions, func(s *recoveryScenario) {
		keys := s.overwriteDuringSplit()
		s.restoreFromCheckpoints()
		s.requireReadable(keys)
	})
}

// The restart precedes the child's first checkpoint.
func TestOverwriteDuringASplitOutlivesARestartAndEverySSD(t *testing.T) {
	runRecoveryScenario(t, splittingOptions, func(s *recoveryScenario) {
		keys := s.overwriteDuringSplit()
		s.Sleep(200 * time.Millisecond)
		for _, machine := range s.Machines {
			machine.Process.Go(func() { s.Require(machine.Node.Host.TruncateLog()) }) // A start then replays no import.
		}
		s.Sleep(time.Second)
		for _, machine := range s.Machines {
			machine.Kill()
		}
		startIfStopped(s.Machines...)
		s.restoreFromCheckpoints()
		s.requireReadable(keys)
	})
}

// Only the parent has a checkpoint, which has the first content.
func TestLargeObjectThatWasOverwrittenBeforeASplitOutlivesEverySSD(t *testing.T) {
	isFailing, options := false, splittingOptions
	options.Configure = func(config *node.Config) {
		splittingOptions.Configure(config)
		config.Transport = partRejector{config.Transport, &isFailing}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("first"))))
		s.waitForCheckpoints()
		isFailing = true
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("later"))))
		s.splitShard()
		s.Sleep(10 * time.Second)
		loseSSDs(s.Machines)
		isFailing = false
		s.requireRecovery(true, "its checkpoint")
		s.requireLargeObject()
	})
}

func TestLargeObjectThatWasOverwrittenBeforeASplitIsFreed(t *testing.T) {
	runRecoveryScenario(t, splittingOptions, func(s *recoveryScenario) {
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("first"))))
		maxLiveBytes := s.waitForCheckpoints().LiveBytes + 1000 // The split adds tiles of one byte.
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("later"))))
		s.splitShard()
		s.Sleep(30 * time.Second)
		if liveBytes := s.GetStatus().LiveBytes; liveBytes > maxLiveBytes {
			s.Fatalf("%d bytes are live, expected at most %d", liveBytes, maxLiveBytes)
		}
	})
}
