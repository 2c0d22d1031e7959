package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/node"
	"stripeseal/internal/shard"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/testing/simcluster"
)

var uncachedOptions = simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) { config.CacheSize, config.PayloadCacheSize = 1, -1 }}

const largeObjectKey = "scans/1.tiff"

func newLargeObject(pattern string) client.Object {
	return client.Object{Key: largeObjectKey, Content: bytes.NewReader(bytes.Repeat([]byte(pattern), 400_000))}
}

func (s *recoveryScenario) readLargeObject() error {
	reader, _, err := s.client.OpenObject(background, simcluster.Bucket, largeObjectKey)
	if err == nil {
		_, err = io.ReadAll(reader)
	}
	return err
}

func (s *recoveryScenario) listUnreadable() (keys []string) {
	s.T.Helper()
	s.Require(s.newCommand(nil).VisitUnreadable(background, func(_, key string) { keys = append(keys, key) }))
	return keys
}

// breakStripes empties the capacity disks of three machines.
func (s *recoveryScenario) breakStripes() {
	for _, machine := range s.Machines[:3] {
		machine.Kill()
		machine.WipeCapacityDisks()
	}
	startIfStopped(s.Machines...)
	s.Sleep(10 * time.Second)
}

// The key itself has a readable tile, which the operator must not be told to replace or delete.
func TestOpenUploadWithUnreadablePartsIsListedByItsID(t *testing.T) {
	runRecoveryScenario(t, uncachedOptions, func(s *recoveryScenario) {
		uploadID, err := s.client.CreateUpload(background, simcluster.Bucket, largeObjectKey, client.Attributes{})
		s.Require(err)
		_, err = s.client.UploadPart(background, simcluster.Bucket, uploadID, 1, newLargeObject("large"))
		s.Require(err)
		s.breakStripes()
		s.putTiles([]client.Tile{{Key: largeObjectKey, Data: []byte("scanned again")}})
		listed := s.listUnreadable()
		if slices.Contains(listed, largeObjectKey) {
			s.Fatalf("the readable tile %s is listed", largeObjectKey)
		}
		for _, key := range listed {
			s.deleteTile(key)
		}
		for _, listsTiles := range []bool{false, true} {
			var output strings.Builder
			s.Require(s.newCommand(&output).PrintUnreadable(background, listsTiles))
			if expected := fmt.Sprintf("Abort the multipart upload %s to %q in bucket %s.\n", uploadID, largeObjectKey, simcluster.Bucket); output.String() != expected {
				s.Fatalf("the output is %q, expected %q", &output, expected)
			}
		}
		s.Require(s.client.AbortUpload(background, simcluster.Bucket, largeObjectKey, uploadID))
		s.WaitUntilHealthy()
	})
}

func TestEqualPutOverAnUnreadableHeldTileIsDenied(t *testing.T) {
	runRecoveryScenario(t, uncachedOptions, func(s *recoveryScenario) {
		s.Require(s.client.SetLegalHolds(background, simcluster.Bucket, client.LegalHold{Name: "case", Reason: "litigation", Prefix: "old-0/"}))
		s.breakStripes()
		unreadable := s.listUnreadable()
		var tiles []client.Tile
		for _, held := range s.newTiles("old-0", 99)[2:] {
			tiles = append(tiles, client.Tile{Key: held.Key, Data: s.allowed[held.Key][0]})
		}
		deniedCount := 0
		for index, result := range s.client.PutBatch(background, simcluster.Bucket, tiles) {
			var expected error
			if slices.Contains(unreadable, tiles[index].Key) {
				expected = client.ErrLegalHold
				deniedCount++
			}
			if !errors.Is(result.Err, expected) {
				s.Fatalf("the put of %s returned %v, expected %v", tiles[index].Key, result.Err, expected)
			}
		}
		if deniedCount == 0 {
			s.Fatalf("no held tile is unreadable")
		}
	})
}

func TestEqualPutOverAnUnreadableHeldLargeObjectIsNotAcknowledged(t *testing.T) {
	runRecoveryScenario(t, uncachedOptions, func(s *recoveryScenario) {
		_, err := s.client.PutObject(background, simcluster.Bucket, newLargeObject("large"))
		s.Require(errors.Join(err, s.client.SetLegalHolds(background, simcluster.Bucket, client.LegalHold{Name: "case", Reason: "litigation", Prefix: "scans/"})))
		s.breakStripes()
		if _, err = s.client.PutObject(background, simcluster.Bucket, newLargeObject("large")); err == nil {
			if err := s.readLargeObject(); err != nil {
				s.Fatalf("the put is acknowledged, but a read returned %v", err)
			}
		}
	})
}

// The unreadable pieces of the first content stay until a checkpoint has the overwrite.
func TestLargeObjectThatIsPutAgainIsNotListed(t *testing.T) {
	runRecoveryScenario(t, uncachedOptions, func(s *recoveryScenario) {
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("first"))))
		s.breakStripes()
		if !slices.Contains(s.listUnreadable(), largeObjectKey) {
			s.Fatalf("the unreadable object %s is not listed", largeObjectKey)
		}
		s.Require(getError(s.client.PutObject(background, simcluster.Bucket, newLargeObject("later"))))
		if slices.Contains(s.listUnreadable(), largeObjectKey) {
			s.Fatalf("the readable object %s is listed", largeObjectKey)
		}
		s.requireLargeObject()
	})
}

// The leader that would free the first content crashes, and the control leader's next sweep is 24 minutes away.
func TestListingFreesUnreadablePiecesThatNoObjectUses(t *testing.T) {
	options := uncachedOptions
	options.ShardCount, options.Settings.ReclaimTime = 5, 24*time.Hour
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		putObject := func(number int, pattern string) {
			object := newLargeObject(pattern)
			object.Key = fmt.Sprintf("scans-%d/1.tiff", number)
			s.Require(getError(s.client.PutObject(background, simcluster.Bucket, object)))
		}
		const objectCount = 4
		for number := range objectCount {
			putObject(number, "first")
		}
		s.breakStripes()
		for number := range objectCount {
			putObject(number, "later")
			key := tile.NewRoutingKey(simcluster.Bucket, fmt.Sprintf("scans-%d/1.tiff", number))
			for _, machine := range s.Machines {
				isKeyLeader := slices.ContainsFunc(machine.Node.Shards.GetReports(), func(report shard.Report) bool { return report.Shard == s.findNewestMap().FindShard(key).ID })
				if isKeyLeader && machine.Node.Agent.GetControlReport() == nil {
					machine.Kill()
					machine.Start()
					break
				}
			}
			s.Sleep(failoverTime)
		}
		for _, key := range s.listUnreadable() {
			s.deleteTile(key)
		}
		s.Sleep(checkpoint.MaxDelay)
		s.WaitUntilHealthy()
	})
}

// blockedContent fails a read once release is set.
type blockedContent struct {
	scheduler sched.Scheduler
	release   *sched.Event
}

func (c blockedContent) Read([]byte) (int, error) {
	c.release.Wait(background, c.scheduler, sched.Forever)
	return 0, io.ErrClosedPipe
}

func TestUnfinishedPutWithUnreadablePiecesDoesNotListItsKey(t *testing.T) {
	options := uncachedOptions
	options.Seed = 1
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		var release sched.Event
		defer release.Set()
		object := client.Object{Key: largeObjectKey, Content: io.MultiReader(bytes.NewReader(make([]byte, 20<<20)), blockedContent{s.Main, &release})}
		s.Main.Go(func() { _, _ = s.client.PutObject(background, simcluster.Bucket, object) })
		s.Sleep(20 * time.Second)
		s.breakStripes()
		s.putTiles([]client.Tile{{Key: largeObjectKey, Data: []byte("scanned again")}})
		if slices.Contains(s.listUnreadable(), largeObjectKey) {
			s.Fatalf("the readable tile %s is listed", largeObjectKey)
		}
		var output strings.Builder
		s.Require(s.newCommand(&output).PrintUnreadable(background, false))
		if expected := fmt.Sprintf("the unfinished put to %q", largeObjectKey); !strings.Contains(output.String(), expected) {
			s.Fatalf("the output is %q, expected %q in it", &output, expected)
		}
	})
}
