package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/testing/simcluster"
)

func (r *trial) setRetention(bucket string, retention time.Duration) error {
	return r.observer.client.SetBucketSettings(background, bucket, client.BucketSettings{Retention: &retention})
}

// runWithRetention passes a client and a function that puts a new value into heldBucket, which has settings.
func runWithRetention(t *testing.T, settings client.BucketSettings, scenario func(r *trial, owner *client.Client, putKey func(key string) error)) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 3, Settings: clustermap.Settings{ChunkSize: 16 << 10, ReclaimTime: 5 * time.Second}}, func(r *trial) {
		owner := r.observer.client
		r.Require(errors.Join(owner.CreateBucket(background, heldBucket), owner.SetBucketSettings(background, heldBucket, settings)))
		scenario(r, owner, func(key string) error { return getError(owner.Put(background, heldBucket, r.newTile(key, 300))) })
	})
}

func TestRetentionForbidsEveryChangeUntilItEnds(t *testing.T) {
	const retention = time.Minute
	runWithRetention(t, client.BucketSettings{Retention: new(retention)}, func(r *trial, owner *client.Client, putKey func(string) error) {
		imported := r.newTile("slide/imported", 300)
		imported.ModifiedAt = time.Unix(1000, 0)
		r.Require(errors.Join(putKey("slide/0"), putKey("expiring/0"), getError(owner.Put(background, heldBucket, imported))))
		r.Require(getError(owner.PutObject(background, heldBucket, newLargeObject("first"))))
		rules := []client.LifecycleRule{{IsEnabled: true, Prefix: "expiring/", Age: time.Millisecond}, {IsEnabled: true, Prefix: "exp", Date: time.Unix(0, 0)}}
		r.Require(owner.SetBucketLifecycle(background, heldBucket, rules))
		changeAll := func() map[string]error {
			return map[string]error{
				"put":             putKey("slide/0"),
				"direct seal":     owner.Upload(background, heldBucket, []client.Tile{r.newTile("slide/imported", 30_000), r.newTile("slide/new", 300)})[0].Err,
				"large object":    getError(owner.PutObject(background, heldBucket, newLargeObject("other"))),
				"attributes":      getError(owner.SetAttributes(background, heldBucket, "slide/0", client.Attributes{ContentType: "a/b"}, client.Condition{})),
				"delete":          owner.Delete(background, heldBucket, "slide/0"),
				"imported delete": owner.Delete(background, heldBucket, "slide/imported"),
				"prefix delete":   getError(owner.DeletePrefix(background, heldBucket, "slide/", time.Time{})),
				"dated delete":    getError(owner.DeletePrefix(background, heldBucket, "", r.Main.WallTime().Add(day))),
			}
		}
		r.Sleep(retention - 15*time.Second)
		requireErrors(r.Cluster, client.ErrRetention, changeAll())
		// A retry of a put succeeds, and so does the delete of an absent key.
		r.Require(errors.Join(getError(owner.Put(background, heldBucket, imported)), owner.Delete(background, heldBucket, "slide/absent")))
		r.requireTileCount(5)

		r.Sleep(30 * time.Second)
		r.requireTileCount(4)
		r.Require(errors.Join(putKey("slide/0"), owner.Delete(background, heldBucket, "slide/imported"), owner.Delete(background, heldBucket, largeObjectKey)))
		requireErrors(r.Cluster, client.ErrRetention, map[string]error{"delete of a new version": owner.Delete(background, heldBucket, "slide/0")})
		r.Require(errors.Join(r.setRetention(heldBucket, 0), r.removeHeldTiles(), owner.DeleteBucket(background, heldBucket)))
	})
}

func TestGraceTimeOfZarrMetadataIsNeverExtended(t *testing.T) {
	const graceTime, key = 20 * time.Second, "slide.zarr/zarr.json"
	runWithRetention(t, client.BucketSettings{Retention: new(day), MetadataGraceTime: new(graceTime)}, func(r *trial, owner *client.Client, putKey func(string) error) {
		r.Require(errors.Join(putKey(key), putKey("slide.zarr/c/0")))
		requireErrors(r.Cluster, client.ErrRetention, map[string]error{"chunk": putKey("slide.zarr/c/0"), "delete": owner.Delete(background, heldBucket, key)})
		last := r.newTile(key, 30_000)
		for _, overwrite := range []func() error{
			func() error { return putKey(key) },
			func() error {
				return getError(owner.SetAttributes(background, heldBucket, key, client.Attributes{ContentType: "a/b"}, client.Condition{}))
			},
			func() error {
				return owner.Upload(background, heldBucket, []client.Tile{last, r.newTile("slide.zarr/c/1", 30_000)})[0].Err
			},
		} {
			r.Sleep(graceTime / 4)
			r.Require(overwrite())
		}
		overwrittenAt := r.Main.WallTime()
		r.Sleep(graceTime / 3)
		requireErrors(r.Cluster, client.ErrRetention, map[string]error{"late overwrite": putKey(key)})
		r.Require(getError(owner.Put(background, heldBucket, last)))
		data, info, err := owner.Get(background, heldBucket, key)
		if err != nil || !slices.Equal(data, last.Data) || len(info.Attributes.Metadata) > 0 || overwrittenAt.Sub(info.ModifiedAt).Abs() > time.Second {
			r.Fatalf("the get returned %+v and %v, expected the overwrite of %v without metadata", info, err, overwrittenAt)
		}
	})
}

// The shutdown takes the verified time back to its stored value, which is within the grace time.
func TestClocksThatAreSetBackReopenNoGraceTime(t *testing.T) {
	const graceTime, key = 30 * time.Second, "slide.zarr/zarr.json"
	runWithRetention(t, client.BucketSettings{Retention: new(day), MetadataGraceTime: new(graceTime)}, func(r *trial, _ *client.Client, putKey func(string) error) {
		r.Require(putKey(key))
		r.Sleep(2 * graceTime)
		r.restartWithClockOffset(-10 * time.Minute)
		requireErrors(r.Cluster, client.ErrRetention, map[string]error{"overwrite": putKey(key)})
	})
}

// Whatever happens to the clocks and the nodes, an ended grace time stays closed, and a new key gets one.
func TestNoShutdownOrClockStepReopensAGraceTime(t *testing.T) {
	const graceTime = 30 * time.Second
	settings := client.BucketSettings{Retention: new(day), MetadataGraceTime: new(graceTime), IsLocked: true}
	runWithRetention(t, settings, func(r *trial, _ *client.Client, putKey func(string) error) {
		var offset time.Duration
		for round := range 8 {
			key, writtenAt := fmt.Sprintf("slide-%d.zarr/zarr.json", round), r.World.Now()
			r.Require(putKey(key))
			restarted := choose(r.random, r.Machines...)
			restarted.Kill()
			restarted.Start()
			r.WaitUntilHealthy()
			r.Require(putKey(key))
			r.Sleep(graceTime + r.drawDuration(graceTime))
			offset -= r.World.Now() - writtenAt
			if round%4 == 3 {
				setClockOffsets(r.Machines, offset)
				r.Sleep(6 * time.Second)
			} else {
				r.restartWithClockOffset(offset)
			}
			requireErrors(r.Cluster, client.ErrRetention, map[string]error{"overwrite of " + key: putKey(key)})
			// The verified time is behind the clocks in the next round.
			offset += 10 * time.Minute
			r.restartWithClockOffset(offset)
		}
	})
}

// Three nodes miss one cold start, and are the first in the next one. Their map leads to the same epoch again.
func TestColdStartFromOutdatedMapsReopensNoGraceTime(t *testing.T) {
	const graceTime = 2 * time.Minute
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runTrial(t, simcluster.Options{Seed: seed + 1, NodeCount: 8, ShardCount: 1}, func(r *trial) {
				owner, settings := r.observer.client, client.BucketSettings{Retention: new(day), MetadataGraceTime: new(graceTime), IsLocked: true}
				r.Require(errors.Join(owner.CreateBucket(background, heldBucket), owner.SetBucketSettings(background, heldBucket, settings)))
				putKey := func(key string) error { return getError(owner.Put(background, heldBucket, r.newTile(key, 300))) }
				outdated, others := r.Machines[5:], r.Machines[:5]
				r.killAll()
				startIfStopped(others...)
				writtenAt := r.World.Now()
				r.Sleep(5 * time.Second)
				r.Require(putKey("old.zarr/zarr.json"))
				usedEpochTime, err := others[0].Node.Clock.ReadEpochTime(0)
				r.Require(err)
				r.Sleep(graceTime + 10*time.Second)
				r.killAll()
				setClockOffsets(r.Machines, writtenAt-r.World.Now())
				startIfStopped(outdated...)
				r.Sleep(10*time.Second + r.drawDuration(5*time.Second))
				// Any node may come to lead the key's shard.
				r.Main.Go(func() {
					for ; ; r.Sleep(100 * time.Millisecond) {
						for _, machine := range outdated {
							if now, err := machine.Node.Clock.ReadEpochTime(0); err == nil && max(now-usedEpochTime, usedEpochTime-now) < day.Milliseconds() {
								r.Fatalf("%s has the epoch time %d, which is close to %d from before the shutdown", machine.Address, now, usedEpochTime)
							}
						}
					}
				})
				if seed%2 == 0 {
					// The outdated nodes get the latest map, but no later epoch from a peer.
					startIfStopped(others[0])
					r.Sleep(100 * time.Millisecond)
					for _, machine := range outdated {
						machine.Process.Go(func() { r.Require(machine.Node.Agent.FetchMap(others[0].Address)) })
					}
					r.Sleep(100 * time.Millisecond)
					others[0].Kill()
				}
				startIfStopped(others...)
				r.Sleep(r.drawDuration(20 * time.Second))
				for range 10 {
					requireErrors(r.Cluster, client.ErrRetention, map[string]error{"overwrite after the grace time": putKey("old.zarr/zarr.json")})
					r.Require(putKey("new.zarr/zarr.json"))
					r.Sleep(2 * time.Second)
				}
			})
		})
	}
}

func TestConcurrentExtensionsKeepTheLongestRetention(t *testing.T) {
	runWithRetention(t, client.BucketSettings{Retention: new(day)}, func(r *trial, owner *client.Client, _ func(string) error) {
		for round := range time.Duration(20) {
			longest := (10*round + 9) * day
			extendTo := func(retention time.Duration) func() {
				return func() {
					r.Sleep(r.drawDuration(2 * time.Millisecond))
					err := owner.SetBucketSettings(background, heldBucket, client.BucketSettings{Retention: &retention, OnlyExtends: true})
					if err != nil && (retention == longest || !errors.Is(err, client.ErrShorterPeriod)) {
						r.Fatalf("the extension to %v returned %v", retention, err)
					}
				}
			}
			r.runParallel(extendTo(longest), extendTo(longest-day), extendTo(longest-2*day))
			if bucket, err := owner.GetBucket(background, heldBucket); err != nil || bucket.Policy.Retention != longest {
				r.Fatalf("the retention is %v with error %v, expected %v", bucket.Policy.Retention, err, longest)
			}
		}
	})
}

func TestLockedRetentionCannotBeBypassed(t *testing.T) {
	runWithRetention(t, client.BucketSettings{Retention: new(day), IsLocked: true}, func(r *trial, owner *client.Client, putKey func(string) error) {
		requireErrors(r.Cluster, client.ErrDenied, map[string]error{"shortening": r.setRetention(heldBucket, time.Hour), "DeleteBucket": owner.DeleteBucket(background, heldBucket)})
		r.Require(putKey("slide/0"))
		r.Require(owner.SetBucketLifecycle(background, heldBucket, []client.LifecycleRule{{IsEnabled: true, Age: time.Second}}))
		requireProtection := func() {
			r.T.Helper()
			r.Sleep(15 * time.Second)
			requireErrors(r.Cluster, client.ErrRetention, map[string]error{"delete": owner.Delete(background, heldBucket, "slide/0")})
			r.requireTileCount(1)
		}
		r.restartWithClockOffset(400 * day)
		requireProtection()
		if err := r.confirmTime(r.Main.WallTime().Add(400 * day)); err == nil || !strings.Contains(err.Error(), "without --count-as-age") {
			r.Fatalf("a confirmation that ages tiles returned %v", err)
		}
		r.confirmPrintedTime(false)
		requireProtection()
		r.Require(getError(owner.Purge(background, heldBucket, "")))
		requireProtection()
	})
}

func TestRetentionDividesABlockByTheTimesOfItsTiles(t *testing.T) {
	runWithIndexedSlide(t, func(s *indexedSlide) {
		// The cutoff of a retention is about a second before its nominal time.
		const margin = 1500 * time.Millisecond
		s.Require(s.setRetention(simcluster.Bucket, day))
		requireErrors(s.Cluster, client.ErrRetention, map[string]error{
			"delete":        s.client.Delete(background, simcluster.Bucket, s.keys[0]),
			"prefix delete": getError(s.client.DeletePrefix(background, simcluster.Bucket, "slide/", time.Time{})),
		})
		s.Require(s.setRetention(simcluster.Bucket, s.Main.WallTime().Sub(s.infos[0].ModifiedAt)+10*time.Second))
		s.Sleep(10 * time.Second)
		for deadline := s.World.Now() + margin; s.client.Delete(background, simcluster.Bucket, s.keys[0]) != nil; s.Sleep(50 * time.Millisecond) {
			if s.World.Now() > deadline {
				s.Fatalf("the older tile of a block is still protected %v after its retention", margin)
			}
		}
		requireErrors(s.Cluster, client.ErrRetention, map[string]error{
			"delete":        s.client.Delete(background, simcluster.Bucket, s.keys[1]),
			"prefix delete": getError(s.client.DeletePrefix(background, simcluster.Bucket, "slide/", time.Time{})),
		})
		s.Sleep(margin)
		if count, err := s.client.DeletePrefix(background, simcluster.Bucket, "slide/", time.Time{}); err != nil || count != indexedTileCount-1 {
			s.Fatalf("the delete after the retention counted %d tiles, and returned %v", count, err)
		}
	})
}

func TestLostTileUnderRetentionGetsOnlyItsContentBack(t *testing.T) {
	runRecoveryScenario(t, uncachedOptions, func(s *recoveryScenario) {
		var tiles []client.Tile
		for index := range 100 {
			tiles = append(tiles, client.Tile{Key: fmt.Sprint("lost/", index), Data: bytes.Repeat([]byte{byte(index)}, 6000)})
		}
		results := s.client.Upload(background, simcluster.Bucket, tiles)
		s.Require(s.client.SetBucketSettings(background, simcluster.Bucket, client.BucketSettings{Retention: new(day)}))
		s.breakStripes()
		unreadable := s.listUnreadable()
		index := slices.IndexFunc(tiles, func(candidate client.Tile) bool { return slices.Contains(unreadable, candidate.Key) })
		original, forged := tiles[index], client.Tile{Key: tiles[index].Key, Data: []byte("forged")}
		original.Condition.IfMD5, forged.Condition.IfMD5, forged.MD5 = &results[index].Info.MD5, &results[index].Info.MD5, &results[index].Info.MD5
		requireErrors(s.Cluster, client.ErrRetention, map[string]error{"other content": getError(s.client.Put(background, simcluster.Bucket, forged))})
		s.Require(getError(s.client.Put(background, simcluster.Bucket, original)))
		if data, _, err := s.client.Get(background, simcluster.Bucket, original.Key); err != nil || !slices.Equal(data, original.Data) {
			s.Fatalf("the repaired tile has %d bytes and the error %v", len(data), err)
		}
	})
}

func TestLockedRetentionOutlivesEverySSDOnceItIsAcknowledged(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		s.requireControlGroup() // Its checkpoint delays the next one.
		s.Require(s.client.SetBucketSettings(background, simcluster.Bucket, client.BucketSettings{Retention: new(day), IsLocked: true}))
		loseSSDs(s.Machines)
		s.requireRecovery(true, "its checkpoint")
		requireErrors(s.Cluster, client.ErrDenied, map[string]error{
			"delete":     s.client.Delete(background, simcluster.Bucket, "old-0/002"),
			"shortening": s.client.SetBucketSettings(background, simcluster.Bucket, client.BucketSettings{Retention: new(time.Hour)}),
		})
	})
}

func TestAuditLockOutlivesEverySSDOnceItIsCheckpointed(t *testing.T) {
	runRecoveryScenario(t, singleShardOptions, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		s.requireControlGroup() // Its checkpoint delays the next one.
		s.Require(getError(s.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: clustermap.Settings{IsAuditLocked: true}})))
		s.Require(s.client.CheckpointSettings(background))
		loseSSDs(s.Machines)
		s.requireRecovery(true, "its checkpoint")
		if !s.GetStatus().Settings.IsAuditLocked {
			s.Fatalf("the recovery has unlocked the audit log")
		}
	})
}

func TestLockedAuditLogKeepsItsRecordsAndNames(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: enableAudit}, func(r *trial) {
		changeSettings := func(settings clustermap.Settings) error {
			return getError(r.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: settings}))
		}
		r.Require(changeSettings(clustermap.Settings{AuditRetention: 30 * day, IsAuditLocked: true}))
		r.Require(changeSettings(clustermap.Settings{AuditRetention: 40 * day}))
		for name, err := range map[string]error{
			"shortening": changeSettings(clustermap.Settings{AuditRetention: 39 * day}),
			"mode":       changeSettings(clustermap.Settings{Audit: clustermap.AuditAdmin}),
			"aging":      r.confirmTime(r.Main.WallTime()),
		} {
			if err == nil || !strings.Contains(err.Error(), "forbidden by a lock") {
				r.Fatalf("%s returned %v, expected the denial of a lock", name, err)
			}
		}
		r.putAuditedSlide("patient-7", 3)
		r.Require(getError(r.observer.client.DeletePrefix(background, simcluster.Bucket, "patient-7", time.Time{})))
		result, err := r.observer.client.Purge(background, simcluster.Bucket, "patient-")
		r.Require(err)
		hasName := false
		r.Require(auditlog.Query(background, r.observer.client, auditlog.Filter{}, func(record *audit.Record) error {
			hasName = hasName || record.Action == audit.ActionWrite && strings.Contains(record.Slide, "patient-7")
			return nil
		}))
		if !hasName || !result.Receipt.IsAuditLocked {
			r.Fatalf("after the purge %+v, a record has the name: %v", result, hasName)
		}
	})
}

func TestDeniedLargeOverwriteWritesNoPiece(t *testing.T) {
	runWithRetention(t, client.BucketSettings{Retention: new(10 * time.Minute)}, func(r *trial, owner *client.Client, _ func(string) error) {
		putObject := func(content []byte) error {
			return getError(owner.PutObject(background, heldBucket, client.Object{Key: "scan", Content: bytes.NewReader(content), ExpectedSize: len(content)}))
		}
		original, longer := r.newObjectContent(1<<20), r.newObjectContent(2<<20)
		r.Require(errors.Join(putObject(original), putObject(original)))
		logicalBytes := r.GetStatus().LogicalBytesWritten
		requireErrors(r.Cluster, client.ErrRetention, map[string]error{"overwrite": putObject(longer)})
		if addedBytes := r.GetStatus().LogicalBytesWritten - logicalBytes; addedBytes != 0 {
			r.Fatalf("the denied put has written %d logical bytes, expected 0", addedBytes)
		}
		r.Require(r.setRetention(heldBucket, time.Second))
		r.Sleep(time.Minute)
		r.Require(putObject(longer))
	})
}
