package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
)

// checkpointTime is how long the checkpoints of a cluster that has fallen idle may take.
const checkpointTime = 3 * checkpoint.BusyDelay

func (s *recoveryScenario) waitForCheckpoints() *status.Status {
	s.T.Helper()
	s.Sleep(checkpointTime)
	return s.WaitForStatus("current checkpoints", checkpoint.MaxDelay+checkpointTime, func(current *status.Status) bool {
		return current.IsOKExceptForLostTiles() && current.CheckpointLagSeconds == 0
	})
}

// loseSSDs cuts the power of machines at once, and starts them with empty SSDs.
func loseSSDs(machines []*simcluster.Machine) {
	for _, machine := range machines {
		machine.Kill()
		machine.WipeSSD()
	}
	startIfStopped(machines...)
}

// recoverAsNode runs the command with a node secret, and returns its output.
func (s *recoveryScenario) recoverAsNode(isApproved bool, secret string) (string, error) {
	var output strings.Builder
	command := s.newNodeCommand(s.Main, &output)
	command.NodeSecrets = []string{secret}
	err := command.Recover(background, isApproved)
	return output.String(), err
}

func (s *recoveryScenario) requireRecovery(isApproved bool, expectedTexts ...string) {
	s.T.Helper()
	var text strings.Builder
	err := recoverAsPrinted(s.newNodeCommand(s.Main, &text), isApproved)
	output := text.String()
	if err != nil || slices.ContainsFunc(expectedTexts, func(text string) bool { return !strings.Contains(output, text) }) {
		s.Fatalf("recover returned %v, expected no error and %q in its output:\n%s", err, expectedTexts, output)
	}
	if isApproved {
		s.client = s.Dial(s.Main, fmt.Sprint("client-", s.World.Now().Nanoseconds(), ":1"))
	}
}

// requireListing compares the listing of the bucket with the tiles that readAll has found.
func (s *recoveryScenario) requireListing() {
	s.T.Helper()
	isListed := map[string]bool{}
	page, err := s.client.List(background, simcluster.Bucket, client.ListOptions{Limit: 100_000})
	s.Require(err)
	for _, listed := range page.Tiles {
		isListed[listed.Key] = true
	}
	for _, key := range slices.Sorted(maps.Keys(s.allowed)) {
		if contents := s.allowed[key]; len(contents) == 1 && isListed[key] != (contents[0] != nil) {
			s.Fatalf("tile %s has %d bytes, but whether it is listed is %v", key, len(contents[0]), isListed[key])
		}
	}
}

func (s *recoveryScenario) sumCapacityWrites() (total int64) {
	for _, machine := range s.Machines {
		for _, written := range machine.CapacityDisks[0].GetCounters().Written {
			total += written
		}
	}
	return total
}

func TestRecoveryFromFiveLostSSDs(t *testing.T) {
	t.Parallel()
	for _, group := range []clustermap.ShardID{1, 2} {
		t.Run(fmt.Sprint("shard-", group), func(t *testing.T) {
			runRecoveryScenario(t, simcluster.Options{NodeCount: 12}, func(s *recoveryScenario) {
				stagedBytes, lost := s.waitForCheckpoints().StagedBytes, s.chooseMembers(group, 5)
				s.failUnderLoad(lost, (*simcluster.Machine).WipeSSD)
				startIfStopped(lost...)
				s.runRecovery(false, "its checkpoint", "CAN RETURN", "Nothing has been changed")
				s.runRecovery(true, "Recovered groups")
				s.requireListing()
				s.verifyRecovered(stagedBytes)
			})
		})
	}
}

func TestRecoveryFromTheLossOfEverySSD(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{5, 21} {
		t.Run(fmt.Sprint(nodeCount, "-nodes"), func(t *testing.T) {
			runRecoveryScenario(t, simcluster.Options{NodeCount: nodeCount, ShardCount: 3}, func(s *recoveryScenario) {
				attributes := client.Attributes{ContentType: "image/jpeg", Metadata: map[string]string{"stain": "h&e"}}
				tiles := s.newTiles("attributes", 700)
				tiles[0].Attributes = attributes
				s.putTiles(tiles)
				_, before, err := s.client.Get(background, simcluster.Bucket, tiles[0].Key)
				s.Require(errors.Join(err, s.client.CreateBucket(background, "second")))
				_, err = s.client.Put(background, "second", client.Tile{Key: "study/0"})
				s.Require(err)
				s.Require(s.client.SetLegalHolds(background, "second", client.LegalHold{Name: "study", Reason: "litigation"}))
				healthy := s.waitForCheckpoints()
				stagedBytes := healthy.StagedBytes
				loseSSDs(s.Machines)
				chunkCount, writtenBytes := s.countChunks(), s.sumCapacityWrites()

				s.Sleep(time.Minute)
				if _, err := s.Bootstrap(s.Main, "test"); err == nil || !strings.Contains(err.Error(), "stripeseal recover") {
					s.Fatalf("init on the disks of a cluster returned %v, expected a refusal", err)
				}
				if _, err := s.recoverAsNode(true, "another secret"); !errors.Is(err, checkpoint.ErrWrongSecret) {
					s.Fatalf("a recovery with another secret returned %v", err)
				}
				s.requireRecovery(false, "the checkpoint of shard 1", "CAN RETURN", "Nothing has been changed")
				if s.countChunks() != chunkCount || s.sumCapacityWrites() != writtenBytes {
					s.Fatalf("the capacity disks have changed before the recovery")
				}

				s.requireRecovery(true, "Recovered groups: 4")
				_, after, err := s.client.Get(background, simcluster.Bucket, tiles[0].Key)
				if err != nil || fmt.Sprint(after) != fmt.Sprint(before) {
					s.Fatalf("the tile has %v and error %v, expected %v", after, err, before)
				}
				if err := s.client.Delete(background, "second", "study/0"); !errors.Is(err, client.ErrLegalHold) {
					s.Fatalf("a delete in the second bucket returned %v, expected its legal hold", err)
				}
				s.WaitForStatus("the earlier usage", time.Minute, func(current *status.Status) bool {
					return slices.EqualFunc(current.Buckets, healthy.Buckets, func(a, b status.Bucket) bool {
						return a.Name == b.Name && a.TileCount == b.TileCount && a.Bytes == b.Bytes
					})
				})
				s.requireListing()
				s.verifyRecovered(stagedBytes)
			})
		})
	}
}

// Two machines are gone with their disks, and the others have new addresses. The recovered cluster is lost again.
func TestCheckpointsSurviveTwoMachinesAndASecondLoss(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 9}, func(s *recoveryScenario) {
		for round := range 2 {
			stagedBytes := s.waitForCheckpoints().StagedBytes
			order := s.World.Rand.Perm(len(s.Machines))
			for position, index := range order {
				if machine := s.Machines[index]; position < 2 {
					machine.Destroy()
				} else {
					machine.Kill()
					machine.Address = "moved-" + machine.Address
				}
			}
			loseSSDs(slices.DeleteFunc(slices.Clone(s.Machines), func(machine *simcluster.Machine) bool { return machine == s.Machines[order[0]] }))
			s.requireRecovery(true, "fenced permanently", "Recovered groups: 3")
			startIfStopped(s.Machines...)
			s.WaitUntilHealthy()
			s.requireOnlyStagedLoss(stagedBytes)
			s.writeSlides(fmt.Sprint("round-", round))
		}
	})
}

// requireOnlyStagedLoss deletes the unreadable tiles, which must be listed and have at most stagedBytes.
func (s *recoveryScenario) requireOnlyStagedLoss(stagedBytes int64) {
	s.T.Helper()
	for _, key := range s.requireListed() {
		stagedBytes -= int64(len(s.allowed[key][len(s.allowed[key])-1]))
		s.deleteTile(key)
	}
	if stagedBytes < 0 {
		s.Fatalf("%d more bytes are unreadable than were staged", -stagedBytes)
	}
	s.requireListing()
}

// allowUndo lets each key return to what it is now, since a recovery may undo every later change.
func (s *recoveryScenario) allowUndo() (restore func()) {
	earlier := maps.Clone(s.allowed)
	return func() {
		for key, contents := range s.allowed {
			if previous, existed := earlier[key]; !existed {
				s.allowed[key] = append([][]byte{nil}, contents...)
			} else if !bytes.Equal(previous[0], contents[0]) {
				s.allowed[key] = slices.Concat(previous, contents)
			}
		}
	}
}

// The power fails at a random time while shards split, compact and write checkpoints. No tile that was sealed
// and checkpointed before may be lost, wherever it has moved since, unless compaction has staged it again.
func TestRecoveryDuringSplitsAndCompaction(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 9, ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 700 }}
	options.Settings.ReclaimTime = 4 * time.Second
	for _, isTotal := range []bool{true, false} {
		for _, delay := range []time.Duration{time.Second, 4 * time.Second, 12 * time.Second} {
			t.Run(fmt.Sprint(isTotal, "-", delay), func(t *testing.T) {
				runRecoveryScenario(t, options, func(s *recoveryScenario) {
					stagedBytes := s.waitForCheckpoints().StagedBytes
					undo := s.allowUndo()
					for index, key := range slices.Sorted(maps.Keys(s.allowed)) {
						if index%3 != 0 {
							s.deleteTile(key)
						}
					}
					for number := range 12 {
						s.putTiles(s.newTiles(fmt.Sprint("later-", number), 120))
					}
					for deadline := s.World.Now() + time.Duration(s.World.Rand.Int64N(int64(delay))); s.World.Now() < deadline; s.Sleep(100 * time.Millisecond) {
						stagedBytes = max(stagedBytes, s.GetStatus().StagedBytes)
					}
					lost := s.Machines
					if shards := s.findNewestMap().Shards; !isTotal {
						lost = s.chooseMembers(shards[s.World.Rand.IntN(len(shards))].ID, 5)
					}
					loseSSDs(lost)
					undo()
					s.requireRecovery(true, "Recovered groups")
					s.verifyAfterUndo(stagedBytes)
				})
			})
		}
	}
}

// verifyAfterUndo deletes the unreadable tiles. Of those that the undone changes have not touched, at most
// stagedBytes may be unreadable. All others must outlast the orphan sweep, and all space must be freed with them.
func (s *recoveryScenario) verifyAfterUndo(stagedBytes int64) {
	s.T.Helper()
	s.Sleep(5 * time.Second)
	for _, key := range s.requireListed() {
		if len(s.allowed[key]) == 1 {
			stagedBytes -= int64(len(s.allowed[key][0]))
		}
		s.deleteTile(key)
	}
	if stagedBytes < 0 {
		s.Fatalf("%d more bytes of unchanged tiles are unreadable than were staged", -stagedBytes)
	}
	s.Sleep(time.Minute)
	s.WaitUntilHealthy()
	if unreadable := s.readAll(); len(unreadable) > 0 {
		s.Fatalf("the tiles %q have become unreadable", unreadable)
	}
	s.requireListing()
	_, err := s.client.DeletePrefix(background, simcluster.Bucket, "", time.Time{})
	s.Require(err)
	s.WaitForStatus("no tile and no segment", 5*time.Minute, func(current *status.Status) bool {
		return current.Health == status.HealthOK && current.TileCount == 0 && current.SegmentCount == 0 && s.countChunks() == 0
	})
}

func TestInterruptedRestoreIsRunAgain(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{}, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		loseSSDs(s.Machines)
		for range 2 {
			s.interruptRecovery("", simcluster.NodeSecret)
			s.Sleep(30 * time.Second)
		}
		s.requireRecovery(true, "Recovered groups")
		s.verifyRecovered(stagedBytes)
	})
}

// Five members were only cut off. They return with their SSDs, as a whole group that knows nothing of the recovery.
func TestMembersReturnAfterARestore(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 12, ShardCount: 1}, func(s *recoveryScenario) {
		stagedBytes, absent := s.waitForCheckpoints().StagedBytes, s.chooseMembers(1, 5)
		ssds := map[*simcluster.Machine]simcluster.Machine{}
		for _, machine := range absent {
			machine.Kill()
			ssds[machine] = *machine
		}
		loseSSDs(absent)
		s.runRecovery(true, "its checkpoint")
		for number := range 6 {
			s.deleteTile(fmt.Sprintf("old-%d/002", number))
		}
		s.WaitUntilHealthy()
		for _, machine := range absent[:2] {
			machine.Kill()
			machine.SSD, machine.Store = ssds[machine].SSD, ssds[machine].Store
			machine.Start()
		}
		s.Sleep(5 * time.Second)
		s.verifyRecovered(stagedBytes)
	})
}

func TestPurgeReachesCheckpointsAndSecretsAreEncrypted(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{}, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		if !s.hasCheckpointedText("old-3/") || s.hasCheckpointedText(simcluster.SecretKey) {
			s.Fatalf("the checkpoints lack a slide's name, or have the secret key")
		}
		s.putTiles(s.newTiles("brief", 3))
		for _, slide := range []string{"old-3/", "brief/"} {
			_, err := s.client.DeletePrefix(background, simcluster.Bucket, slide, time.Time{})
			s.Require(err)
			result, err := s.client.Purge(background, simcluster.Bucket, slide)
			if err != nil || len(result.PendingNodes) > 0 || s.hasCheckpointedText(slide) {
				s.Fatalf("the purge of %s returned %v and error %v; a checkpoint may still name it", slide, result, err)
			}
		}
		s.writeSlides("after")
		if s.waitForCheckpoints(); s.hasCheckpointedText("old-3/") || s.hasCheckpointedText("brief/") {
			s.Fatalf("a later checkpoint names a purged slide")
		}
		before := s.GetStatus().CapacityBytesWritten["purge"]
		_, err := s.client.Purge(background, simcluster.Bucket, "never-written/")
		if after := s.GetStatus().CapacityBytesWritten["purge"]; err != nil || after != before {
			s.Fatalf("a purge of nothing returned %v, and wrote %d bytes", err, after-before)
		}
	})
}

// hasCheckpointedText searches the decompressed records and the stored map of every shard's checkpoint.
func (s *recoveryScenario) hasCheckpointedText(text string) (isFound bool) {
	s.T.Helper()
	finder := checkpoint.Finder{Scheduler: s.Main, Transport: s.Network.Attach(s.Main, fmt.Sprint("finder-", s.World.Now().Nanoseconds(), ":1"), ""), Addresses: s.GetAddresses()}
	partCount := 0
	for _, shard := range s.findNewestMap().Shards {
		inventory, err := finder.ListChunks(shard.ID)
		s.Require(err)
		manifest, err := inventory.FindNewest(shard.Range)
		s.Require(err)
		s.Require(checkpoint.VisitRecords(manifest.Runs, inventory.ReadPart, func(key, value []byte) error {
			isFound = isFound || bytes.Contains(key, []byte(text)) || bytes.Contains(value, []byte(text))
			return nil
		}))
		encrypted, _ := manifest.ReadEncryptedMap(inventory.ReadPart)
		isFound = isFound || bytes.Contains(encrypted, []byte(text))
		partCount += len(slices.Collect(manifest.VisitParts))
	}
	stored := map[any]bool{}
	for _, machine := range s.Machines {
		for _, id := range s.listChunkIDs(machine) {
			if checkpoint.IsPart(id.Segment) {
				stored[id.Segment] = true
			}
		}
	}
	// A part of a superseded checkpoint may have anything.
	return isFound || len(stored) > partCount && strings.HasSuffix(text, "/")
}

func TestCheckpointsAreRepairedAndIdleClustersWriteNothing(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 9}, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		for _, machine := range s.Machines {
			machine.Kill()
			machine.Start()
			s.WaitUntilHealthy()
		}
		before := s.GetStatus().CapacityBytesWritten["checkpoint"]
		writtenBytes := s.sumCapacityWrites()
		s.Sleep(10 * time.Minute)
		if added := s.sumCapacityWrites() - writtenBytes; added > 0 || before == 0 {
			s.Fatalf("an idle cluster has written %d bytes, after %d for checkpoints", added, before)
		}
		for pair := range slices.Chunk(s.Machines, 2) {
			for _, machine := range pair {
				machine.Kill()
				machine.WipeCapacityDisks()
			}
			startIfStopped(pair...)
			s.Sleep(5 * time.Second)
			s.WaitUntilHealthy()
		}
		loseSSDs(s.Machines)
		s.requireRecovery(true, "Recovered groups")
		s.verifyRecovered(stagedBytes)
	})
}

// A shard takes one tile a second for 40 minutes, with or without a delete for each.
func TestCheckpointCostOfATrickle(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		hasDeletes bool
		maxShare   float64
	}{{false, 0.05}, {true, 0.1}} {
		t.Run(fmt.Sprint(test.hasDeletes), func(t *testing.T) {
			t.Parallel()
			simcluster.Run(t, simcluster.Options{Seed: 1, NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ChunkSize: 512 << 10}}, func(c *simcluster.Cluster) {
				connected := c.Initialize()
				for index := range 2400 {
					_, err := connected.Put(background, simcluster.Bucket, client.Tile{Key: fmt.Sprint("slide/", index), Data: bytes.Repeat(fmt.Appendf(nil, "%06d", index), 1000)})
					if test.hasDeletes && index >= 600 {
						err = errors.Join(err, connected.Delete(background, simcluster.Bucket, fmt.Sprint("slide/", index-600)))
					}
					c.Require(err)
					c.Sleep(time.Second)
				}
				current := c.GetStatus()
				share := float64(current.CapacityBytesWritten["checkpoint"]) / float64(current.LogicalBytesSealed)
				if t.Logf("checkpoints write %.3f bytes for each sealed byte", share); share == 0 || share > test.maxShare {
					c.Fatalf("checkpoints write %.3f bytes for each sealed byte, expected at most %.2f", share, test.maxShare)
				}
			})
		})
	}
}

// One member was stopped before a split, new slides and deletes. It has the only SSD that survives.
func TestCheckpointsPrevailOverAnOldMember(t *testing.T) {
	options := simcluster.Options{ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 900 }}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		old := s.chooseMembers(1, 1)[0]
		old.Kill()
		s.Sleep(time.Minute)
		s.writeSlides("later")
		s.deleteTile("old-0/002")
		s.WaitForStatus("a split", time.Minute, func(current *status.Status) bool { return current.ShardCount > 1 })
		stagedBytes := s.waitForCheckpoints().StagedBytes
		loseSSDs(slices.DeleteFunc(slices.Clone(s.Machines), func(machine *simcluster.Machine) bool { return machine == old }))
		old.Start()
		s.Sleep(time.Second)
		s.requireRecovery(true, "its checkpoint")
		s.WaitUntilHealthy()
		s.requireOnlyStagedLoss(stagedBytes)
	})
}

// The power fails everywhere after a random number of the chunks of a base of several parts.
func TestPowerFailsInMidCheckpoint(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{ShardCount: 1, IsThrottled: true, Settings: clustermap.Settings{ChunkSize: 16 << 10}}
	for _, chunkCount := range []int{1, 3, 6, 9} {
		t.Run(fmt.Sprint(chunkCount), func(t *testing.T) {
			runRecoveryScenario(t, options, func(s *recoveryScenario) {
				s.putTiles(s.newTiles("more", 2000))
				stagedBytes, undo := s.waitForCheckpoints().StagedBytes, s.allowUndo()
				_, err := s.client.DeletePrefix(background, simcluster.Bucket, "old-0/", time.Time{})
				s.Require(err)
				for key := range s.allowed {
					if strings.HasPrefix(key, "old-0/") {
						s.allowed[key] = [][]byte{nil}
					}
				}
				undo()
				isPart := func(id chunkstore.ChunkID) bool { return checkpoint.IsPart(id.Segment) }
				countParts := func() (count int) {
					for _, machine := range s.Machines {
						listing := wire.NewReader(machine.Node.Chunks.ListShard(1).EncodedIDs)
						for listing.Len() > 0 {
							if isPart(chunkstore.ReadChunkID(listing)) {
								count++
							}
						}
					}
					return count
				}
				target, purger := countParts()+chunkCount, s.World.NewProcess()
				purger.Go(func() { _, _ = s.Dial(purger, "purger:1").Purge(background, simcluster.Bucket, "old-0/") })
				for countParts() < target {
					s.Sleep(time.Millisecond)
				}
				purger.Kill()
				loseSSDs(s.Machines)
				s.requireRecovery(true, "its checkpoint")
				s.verifyAfterUndo(stagedBytes + 200<<10) // The purge may have staged the rest of a segment.
			})
		})
	}
}

// Tiles of 200 bytes have random keys and attributes of five times their size, which checkpoints cannot afford.
func TestCheckpointsExceedTheWriteBudgetOnlyByOneCopyAtTheirDeadline(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{Seed: 1, NodeCount: 12, ShardCount: 1}, func(c *simcluster.Cluster) {
		connected := c.Initialize()
		drawText := func() string {
			var text []byte
			for len(text) < 500 {
				text = strconv.AppendUint(text, c.World.Rand.Uint64(), 36)
			}
			return string(text)
		}
		for range 40 {
			tiles := make([]client.Tile, 500)
			for index := range tiles {
				tiles[index] = client.Tile{Key: drawText(), Data: make([]byte, 200), Attributes: client.Attributes{Metadata: map[string]string{"note": drawText()}}}
			}
			for _, result := range connected.PutBatch(background, simcluster.Bucket, tiles) {
				c.Require(result.Err)
			}
			c.Sleep(time.Second)
		}
		if current := c.GetStatus(); current.CapacityAmplification > 2 || current.LogicalBytesSealed == 0 {
			c.Fatalf("amplification is %.2fx: %v", current.CapacityAmplification, current.CapacityBytesWritten)
		}
		c.WaitForStatus("a checkpoint at its deadline", checkpoint.MaxDelay, func(current *status.Status) bool { return current.CheckpointLagSeconds == 0 })
		// The 1,000 base-36 digits of a record have 646 bytes of entropy, and 8+2 adds a quarter. No record may be written twice.
		const minBytes = 40 * 500 * 646 * 5 / 4
		c.Sleep(10 * time.Minute)
		current := c.GetStatus()
		checkpointBytes := current.CapacityBytesWritten["checkpoint"]
		if checkpointBytes > minBytes*115/100 || current.CapacityBytesWritten.GetTotal()-checkpointBytes > 2*current.LogicalBytesWritten {
			c.Fatalf("the writes are %v, expected checkpoints of at most 1.15 times %d bytes, and 2.0x beside them", current.CapacityBytesWritten, minBytes)
		}
	})
}

func TestStatusWarnsOfALaggingCheckpoint(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 5, ShardCount: 1}
	options.Configure = func(config *node.Config) { config.Transport = partRejector{config.Transport, new(true)} }
	simcluster.Run(t, options, func(c *simcluster.Cluster) {
		putTilesNamed(c, c.Initialize(), 400, 6000, func(index int) string { return fmt.Sprint("slide/", index) })
		c.WaitForStatus("a warning", 15*time.Minute, func(current *status.Status) bool {
			return slices.ContainsFunc(current.Warnings, func(warning string) bool { return strings.Contains(warning, "checkpoint lags") })
		})
	})
}

// A change of the catalog causes no checkpoint, so a shard that has only the catalog starts empty.
func TestRecoveryRebuildsTheCatalog(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{ShardCount: 40}, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		loseSSDs(s.Machines)
		s.requireRecovery(true, "it continues from nothing")
		s.requireOnlyStagedLoss(stagedBytes)
	})
}

// Shard 2 undoes the deletes of its objects, whose pieces shard 1 has already freed.
func TestLargeObjectsThatReturnWithoutPiecesAreListed(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 12, ShardCount: 2}, func(s *recoveryScenario) {
		content := bytes.Repeat([]byte("8 bytes."), 1<<17)
		var keys []string
		for number := range 8 {
			keys = append(keys, fmt.Sprintf("scans-%d/1.tiff", number))
			_, err := s.client.PutObject(background, simcluster.Bucket, client.Object{Key: keys[number], Content: bytes.NewReader(content)})
			s.Require(err)
		}
		s.waitForCheckpoints()
		for _, key := range keys[1:] {
			s.Require(s.client.Delete(background, simcluster.Bucket, key))
		}
		s.Sleep(time.Second)
		loseSSDs(s.chooseMembers(2, 5))
		s.requireRecovery(true, "its checkpoint")
		var listed, unreadable []string
		s.Require(s.newCommand(nil).VisitUnreadable(background, func(_, key string) {
			if strings.HasPrefix(key, "scans-") {
				listed = append(listed, key)
			}
		}))
		for _, key := range keys {
			reader, _, err := s.client.OpenObject(background, simcluster.Bucket, key)
			if errors.Is(err, client.ErrNotFound) {
				continue
			}
			s.Require(err)
			if read, err := io.ReadAll(reader); err != nil {
				unreadable = append(unreadable, key)
			} else if !bytes.Equal(read, content) {
				s.Fatalf("object %s has other content", key)
			}
		}
		if slices.Sort(listed); len(listed) == 0 || !slices.Equal(listed, unreadable) {
			s.Fatalf("the listed objects are %q, but the unreadable ones are %q", listed, unreadable)
		}
		s.requireIncompleteObjects(listed)
	})
}
