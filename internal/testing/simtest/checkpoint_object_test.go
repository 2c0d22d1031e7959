package simtest

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/testing/simcluster"
)

// restoreFromCheckpoints loses every SSD once the checkpoints are current, and recovers.
func (s *recoveryScenario) restoreFromCheckpoints() {
	s.T.Helper()
	s.waitForCheckpoints()
	loseSSDs(s.Machines)
	s.requireRecovery(true, "its checkpoint")
}

func (s *recoveryScenario) requireLargeObject() {
	s.T.Helper()
	if err := s.readLargeObject(); err != nil {
		s.Fatalf("the object is lost: %v", err)
	}
}

// The last piece fills no stripe, and no later write makes a seal due.
func TestIdleLargeObjectOutlivesEverySSD(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		s.Require(getError(s.client.DeletePrefix(background, simcluster.Bucket, "", time.Time{})))
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("large"))))
		s.restoreFromCheckpoints()
		s.requireLargeObject()
	})
}

func TestLargeObjectThatWasStagedBeforeARestartOutlivesEverySSD(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		s.Machines[4].Kill()
		s.Sleep(2 * failoverTime)
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("large"))))
		s.Sleep(time.Minute)
		for _, machine := range s.Machines[:4] {
			machine.Kill()
		}
		startIfStopped(s.Machines...)
		s.Sleep(time.Minute)
		s.restoreFromCheckpoints()
		s.requireLargeObject()
	})
}

func TestStagedOverwriteOfASealedTileOutlivesEverySSD(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		const key = "old-0/002"
		s.waitForCheckpoints()
		for _, content := range []string{"second", "third"} {
			s.putTiles([]client.Tile{{Key: key, Data: []byte(content)}})
		}
		s.restoreFromCheckpoints()
		if slices.Contains(s.readAll(), key) {
			s.Fatalf("tile %s has neither content", key)
		}
	})
}

func TestSealsOfRareOverwritesStayWithinTheWriteBudget(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		for round := range 60 {
			s.putTiles([]client.Tile{{Key: "old-0/002", Data: bytes.Repeat([]byte{byte(round)}, 200)}})
			s.Sleep(35 * time.Second / 4)
		}
		if current := s.GetStatus(); current.CapacityBytesWritten["seal"] > current.LogicalBytesWritten*18/10 {
			s.Fatalf("seals wrote %d bytes for %d logical bytes", current.CapacityBytesWritten["seal"], current.LogicalBytesWritten)
		}
	})
}

func TestOverwrittenSegmentsStayAfterARestart(t *testing.T) {
	isFailing, options := false, singleShardOptions
	options.Configure = func(config *node.Config) { config.Transport = partRejector{config.Transport, &isFailing} }
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		undo := s.allowUndo()
		isFailing = true
		s.writeSlides("old")
		for _, machine := range s.Machines {
			machine.Process.Go(func() { s.Require(machine.Node.Host.TruncateLog()) }) // A start then replays no overwrite.
		}
		s.Sleep(5 * time.Second)
		for _, machine := range s.Machines {
			machine.Kill()
		}
		startIfStopped(s.Machines...)
		s.Sleep(20 * time.Second)
		loseSSDs(s.Machines)
		isFailing = false
		undo()
		s.requireRecovery(true, "its checkpoint")
		if slices.Contains(s.readAll(), "old-0/002") {
			s.Fatalf("an overwritten tile has neither content")
		}
	})
}

// No checkpoint has the second content.
func TestOverwrittenLargeObjectOutlivesEverySSD(t *testing.T) {
	isFailing, options := false, singleShardOptions
	options.Configure = func(config *node.Config) { config.Transport = partRejector{config.Transport, &isFailing} }
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("first"))))
		s.writeSlides("filler")
		s.waitForCheckpoints()
		isFailing = true
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("later"))))
		s.Sleep(checkpoint.BusyDelay)
		loseSSDs(s.Machines)
		isFailing = false
		s.requireRecovery(true, "its checkpoint")
		s.requireLargeObject()
	})
}

// The key's shard may write its checkpoint directly after the commit.
func TestPiecesOfAnOverwriteAreCheckpointedBeforeItsCommit(t *testing.T) {
	checkPiecesAreCheckpointed(t, singleShardOptions)
}

func TestPiecesWithinTheTileLimitAreCheckpointedBeforeAnOverwrite(t *testing.T) {
	options := singleShardOptions
	options.Settings.ChunkSize = 1 << 20
	checkPiecesAreCheckpointed(t, options)
}

// A credential that may not read cannot copy the only piece into a tile.
func TestOnlyPieceOfAnOverwriteIsCheckpointedBeforeItsCommit(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		s.checkPiecesAreCheckpointed((&trial{Cluster: s.Cluster}).dialWithScope("WRITER", "", "", clustermap.VerbWrite), 3000)
	})
}

func checkPiecesAreCheckpointed(t *testing.T, options simcluster.Options) {
	runRecoveryScenario(t, options, func(s *recoveryScenario) { s.checkPiecesAreCheckpointed(s.client, 2_000_000) })
}

func (s *recoveryScenario) checkPiecesAreCheckpointed(writer *client.Client, size int) {
	s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("first"))))
	s.waitForCheckpoints()
	id, _, err := uploadParts(background, writer, largeObjectKey, make([]byte, size))
	s.Require(err)
	// Unlike the results of UploadPart, these have no content.
	parts, err := s.client.ListParts(background, simcluster.Bucket, largeObjectKey, id, 0, client.MaxPartCount)
	s.Require(err)
	completeUpload := func(condition client.Condition) error {
		return getError(writer.CompleteUpload(background, simcluster.Bucket, largeObjectKey, id, parts, client.Attributes{}, condition))
	}
	// This completion ends at its commit, and leaves the upload open.
	if err := completeUpload(client.Condition{IfMD5: new([16]byte)}); !errors.Is(err, client.ErrConditionFailed) {
		s.Fatalf("the completion returned %v, expected ErrConditionFailed", err)
	}
	loseSSDs(s.Machines)
	s.requireRecovery(true, "its checkpoint")
	s.Require(completeUpload(client.Condition{}))
	s.requireLargeObject()
}

func TestOverwrittenLargeObjectStaysOnlyWhileCheckpointsFail(t *testing.T) {
	const reclaimTime = 40 * time.Second
	isFailing, options := false, singleShardOptions
	options.Settings.ReclaimTime = reclaimTime
	options.Configure = func(config *node.Config) { config.Transport = partRejector{config.Transport, &isFailing} }
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("first"))))
		expected := s.waitForCheckpoints().LiveBytes
		isFailing = true
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("later"))))
		s.Sleep(2 * reclaimTime)
		if liveBytes := s.GetStatus().LiveBytes; liveBytes <= expected {
			s.Fatalf("the content that the last checkpoint names is freed")
		}
		isFailing = false
		s.Sleep(reclaimTime * 3 / 4)
		if liveBytes := s.GetStatus().LiveBytes; liveBytes != expected {
			s.Fatalf("%d bytes are live, expected %d", liveBytes, expected)
		}
	})
}

// The keys outweigh the tiles, so the write budget pays for no checkpoint within half the reclaim time.
func TestOverwrittenTileOutlivesEverySSDWhileCheckpointsLag(t *testing.T) {
	const reclaimTime = 40 * time.Second
	options := singleShardOptions
	options.Settings.ReclaimTime = reclaimTime
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		undo := s.allowUndo()
		putTilesNamed(s.Cluster, s.client, 6000, 100, func(index int) string { return "long/" + getRandomName(index, 400) })
		s.writeSlides("old")
		s.Sleep(reclaimTime)
		loseSSDs(s.Machines)
		undo()
		s.requireRecovery(true, "its checkpoint")
		if _, _, err := s.client.Get(background, simcluster.Bucket, "old-0/002"); err != nil {
			s.Fatalf("an overwritten tile has neither content: %v", err)
		}
	})
}
