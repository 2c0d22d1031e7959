package simtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

const heldBucket = "held"

func newLegalHold(prefix string) client.LegalHold {
	return client.LegalHold{Prefix: prefix, Name: "matter-7", Reason: "a court order"}
}

// removeHeldTiles releases the holds of heldBucket, and erases its tiles.
func (r *trial) removeHeldTiles() error {
	holds, err := r.observer.client.ListLegalHolds(background, heldBucket, "")
	if len(holds) > 0 {
		err = r.observer.client.ReleaseLegalHolds(background, heldBucket, holds...)
	}
	if err == nil {
		_, err = r.observer.client.DeletePrefix(background, heldBucket, "", time.Time{})
	}
	if err == nil {
		_, err = r.observer.client.Purge(background, heldBucket, "")
	}
	return err
}

func requireErrors(c *simcluster.Cluster, expected error, results map[string]error) {
	c.T.Helper()
	for name, err := range results {
		if !errors.Is(err, expected) || errors.Is(expected, client.ErrLegalHold) && !strings.Contains(err.Error(), `"matter-7"`) {
			c.Fatalf("%s returned %v, expected %v", name, err, expected)
		}
	}
}

func getError[T any](_ T, err error) error { return err }

func (r *trial) requireContent(key string, expected []byte) {
	r.T.Helper()
	info, err := r.observer.client.Head(background, heldBucket, key)
	r.Require(err)
	content := r.observer.client.OpenRange(background, heldBucket, info, 0, info.Size)
	if data, err := io.ReadAll(content); errors.Join(err, content.Close()) != nil || !bytes.Equal(data, expected) {
		r.Fatalf("read %d bytes of %s with error %v, expected %d other bytes", len(data), key, err, len(expected))
	}
}

func (r *trial) dialWithVerbs(name string, verbs ...clustermap.Verb) *client.Client {
	r.T.Helper()
	return r.dialWithScope(name, "", "", verbs...)
}

// protectedCase is a slide and a large object of heldBucket that must not change.
type protectedCase struct {
	*trial
	tiles   []client.Tile
	content []byte
}

const largeKey = "case-1/slide.svs"

func (r *trial) writeCase(writer *client.Client) protectedCase {
	r.T.Helper()
	written := protectedCase{r, r.newSlide("case-1", 80), r.newObjectContent(600_000)}
	written.writeAgain(writer)
	return written
}

func (c protectedCase) writeAgain(writer *client.Client) {
	c.T.Helper()
	for _, result := range slices.Concat(writer.Upload(background, heldBucket, c.tiles[1:]), writer.PutBatch(background, heldBucket, c.tiles[:2])) {
		c.Require(result.Err)
	}
	c.Require(getError(writer.PutObject(background, heldBucket, newObject(largeKey, c.content))))
}

// tryChanges returns the error of each way to change the case.
func (c protectedCase) tryChanges(writer *client.Client) map[string]error {
	key, other := c.tiles[0].Key, c.newSlide("case-1", 80)
	pieces, err := c.observer.client.List(background, heldBucket+tile.PiecesSuffix, client.ListOptions{Prefix: largeKey})
	c.Require(err)
	pieceKey := pieces.Tiles[0].Key
	uploadID, err := writer.CreateUpload(background, heldBucket, key, client.Attributes{})
	c.Require(err)
	var part client.Part
	for range 2 {
		part, err = writer.UploadPart(background, heldBucket, uploadID, 1, newObject(key, c.newObjectContent(300_000)))
		c.Require(err)
	}
	withAttributes := c.tiles[0]
	withAttributes.Attributes.ContentType = "text/plain"
	results := map[string]error{
		"Put":                     getError(writer.Put(background, heldBucket, other[0])),
		"Put of other attributes": getError(writer.Put(background, heldBucket, withAttributes)),
		"Upload":                  writer.Upload(background, heldBucket, other)[40].Err,
		"Delete":                  writer.Delete(background, heldBucket, key),
		"DeleteIf":                writer.DeleteIf(background, heldBucket, key, client.Condition{IfMD5: c.tiles[0].MD5}),
		"SetAttributes":           getError(writer.SetAttributes(background, heldBucket, key, withAttributes.Attributes, client.Condition{})),
		"PutObject":               getError(writer.PutObject(background, heldBucket, newObject(largeKey, c.newObjectContent(600_000)))),
		"CompleteUpload":          getError(writer.CompleteUpload(background, heldBucket, key, uploadID, []client.Part{part}, client.Attributes{}, client.Condition{})),
		"Put of a piece":          getError(writer.Put(background, heldBucket+tile.PiecesSuffix, c.newTile(pieceKey, 100))),
		"Delete of a piece":       writer.Delete(background, heldBucket+tile.PiecesSuffix, pieceKey),
		"DeletePrefix by time":    getError(writer.DeletePrefix(background, heldBucket, "case-1/", c.Main.WallTime().Add(time.Hour))),
	}
	for _, prefix := range []string{"", "case", "case-1/", "case-1/12/0"} {
		results["DeletePrefix "+prefix] = getError(writer.DeletePrefix(background, heldBucket, prefix, time.Time{}))
	}
	for _, prefix := range []string{"", pieceKey[:len(largeKey)+5], pieceKey[:len(pieceKey)-3]} {
		results["DeletePrefix of pieces "+prefix] = getError(writer.DeletePrefix(background, heldBucket+tile.PiecesSuffix, prefix, time.Time{}))
	}
	c.Require(writer.AbortUpload(background, heldBucket, key, uploadID))
	return results
}

// requireIntact also waits until the pieces of denied uploads are freed.
func (c protectedCase) requireIntact() {
	c.T.Helper()
	liveBytes := len(c.content)
	for _, source := range c.tiles {
		liveBytes += len(source.Data)
	}
	c.WaitForStatus("the live bytes of the case", time.Minute, func(current *status.Status) bool { return current.LiveBytes == int64(liveBytes) })
	for _, source := range c.tiles {
		c.requireContent(source.Key, source.Data)
	}
	c.requireContent(largeKey, c.content)
}

func TestLegalHoldForbidsEveryChange(t *testing.T) {
	runScenario(t, simcluster.Options{ShardCount: 3}, func(r *trial) {
		owner := r.observer.client
		r.Require(owner.CreateBucket(background, heldBucket))
		held, second := r.writeCase(owner), newLegalHold("case-1")
		second.Name = "matter-8"
		r.Require(owner.SetLegalHolds(background, heldBucket, newLegalHold("case-1"), second))
		r.Require(owner.ReleaseLegalHolds(background, heldBucket, second))
		results := held.tryChanges(owner)
		results["Purge"] = getError(owner.Purge(background, heldBucket, "case"))
		results["PurgeName"] = getError(owner.PurgeName(background, heldBucket, "case-1"))
		requireErrors(r.Cluster, client.ErrLegalHold, results)
		held.writeAgain(owner)

		// A batch is denied only for its held keys, and a longer name is not held.
		added, free := r.newTile("case-1/12/new", 100), r.newTile("case-10/12/0", 100)
		held.tiles = append(held.tiles, added)
		written := owner.PutBatch(background, heldBucket, []client.Tile{added, r.newTile(held.tiles[0].Key, 100), free, free})
		deleted := owner.DeleteBatch(background, heldBucket, []string{"case-1/12/absent", added.Key, free.Key})
		requireErrors(r.Cluster, client.ErrLegalHold, map[string]error{"PutBatch": written[1].Err, "DeleteBatch": deleted[1].Err})
		r.Require(errors.Join(written[0].Err, written[2].Err, written[3].Err, deleted[0].Err, deleted[2].Err))
		r.Require(getError(owner.PurgeName(background, heldBucket, "case-10")))
		held.requireIntact()

		writer := r.dialWithVerbs("WRITER", clustermap.VerbRead, clustermap.VerbList, clustermap.VerbWrite, clustermap.VerbDelete)
		requireErrors(r.Cluster, client.ErrDenied, map[string]error{
			"set": writer.SetLegalHolds(background, heldBucket, second), "release": writer.ReleaseLegalHolds(background, heldBucket, newLegalHold("case-1")),
			"list": getError(writer.ListLegalHolds(background, heldBucket, "")),
		})
		requireErrors(r.Cluster, client.ErrInvalid, map[string]error{
			"second release": owner.ReleaseLegalHolds(background, heldBucket, second),
			"no reason":      owner.SetLegalHolds(background, heldBucket, client.LegalHold{Name: "name", Reason: " "}),
			"binary prefix":  owner.SetLegalHolds(background, heldBucket, newLegalHold("\xff")),
		})
		r.Require(r.removeHeldTiles())

		r.Require(owner.SetLegalHolds(background, heldBucket, newLegalHold("future/")))
		requireErrors(r.Cluster, client.ErrLegalHold, map[string]error{"DeleteBucket": owner.DeleteBucket(background, heldBucket)})
		r.Require(r.removeHeldTiles())
		r.Require(owner.DeleteBucket(background, heldBucket))
	})
}

func TestCreateOnlyCredentialChangesNoTile(t *testing.T) {
	runScenario(t, simcluster.Options{ShardCount: 3}, func(r *trial) {
		r.Require(r.observer.client.CreateBucket(background, heldBucket))
		scanner := r.dialWithVerbs("SCANNER", clustermap.VerbCreate, clustermap.VerbRead)
		created := r.writeCase(scanner)
		requireErrors(r.Cluster, client.ErrDenied, created.tryChanges(scanner))
		created.writeAgain(scanner)
		created.requireIntact()

		// Of racing first puts, exactly one succeeds.
		tiles, succeededCount := []client.Tile{r.newTile("race/0", 100), r.newTile("race/0", 100)}, 0
		put := func(source client.Tile) {
			if _, err := scanner.Put(background, heldBucket, source); err == nil {
				r.requireContent(source.Key, source.Data)
				succeededCount++
			}
		}
		r.runParallel(func() { put(tiles[0]) }, func() { put(tiles[1]) })
		if succeededCount != 1 {
			r.Fatalf("%d racing puts succeeded, expected 1", succeededCount)
		}
		r.Require(r.removeHeldTiles())
	})
}

func TestLifecycleCompactionAndRepairUnderALegalHold(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 7, ShardCount: 1}, func(r *trial) {
		owner := r.observer.client
		r.Require(owner.CreateBucket(background, heldBucket))
		held := r.writeCase(owner)
		// These share the held tiles' directory and segments.
		mixed := r.newSlide("case-2", 200)
		r.Require(owner.Upload(background, heldBucket, mixed)[0].Err)
		r.Require(owner.SetLegalHolds(background, heldBucket, newLegalHold("case-1"), newLegalHold(mixed[9].Key)))
		held.tiles = append(held.tiles, mixed[9])
		r.Require(owner.SetBucketLifecycle(background, heldBucket, []client.LifecycleRule{{IsEnabled: true, Age: time.Second}}))
		held.requireIntact()
		r.waitForEvent("finished a job: compaction")
		for range 2 {
			startIfStopped(r.destroyTwoMachines()...)
			r.WaitUntilHealthy()
		}
		held.requireIntact()
		r.Require(owner.ReleaseLegalHolds(background, heldBucket, newLegalHold("case-1"), newLegalHold(mixed[9].Key)))
		r.waitForLiveBytes(0)
		r.Require(r.removeHeldTiles())
	})
}

// The leader has checked the upload before the hold, and accepts it once its stripes are written.
func TestLegalHoldStopsWritesInFlight(t *testing.T) {
	runScenario(t, simcluster.Options{IsThrottled: true}, func(r *trial) {
		owner := r.observer.client
		r.Require(owner.CreateBucket(background, heldBucket))
		deniedCount := 0
		for step := range 20 {
			name := fmt.Sprint("case-", step)
			r.Require(owner.Upload(background, heldBucket, r.newSlide(name, 80))[0].Err)
			tiles := r.newSlide(name, 80)
			var atHold []byte
			r.runParallel(func() {
				if errors.Is(owner.Upload(background, heldBucket, tiles)[0].Err, client.ErrLegalHold) {
					deniedCount++
				}
			}, func() {
				r.Sleep(time.Duration(step) * time.Millisecond)
				r.Require(owner.SetLegalHolds(background, heldBucket, newLegalHold(name)))
				atHold = owner.GetBatch(background, heldBucket, []string{tiles[0].Key})[0].Data
			})
			r.requireContent(tiles[0].Key, atHold)
		}
		if deniedCount == 0 {
			r.Fatalf("no upload was overtaken by its hold")
		}
		r.Require(r.removeHeldTiles())
	})
}

// A voter misses the map with the hold, and leads the shard while it cannot reach the control group.
func TestLeaderWithAnOldMapDeletesNoHeldTile(t *testing.T) {
	runScenario(t, simcluster.Options{NodeCount: 16, ShardCount: 4}, func(r *trial) {
		owner, current := r.observer.client, r.Machines[0].Node.Agent.GetMap()
		index := slices.IndexFunc(current.Shards, func(shard clustermap.Shard) bool {
			return !slices.ContainsFunc(shard.Nodes, func(id clustermap.NodeID) bool { return slices.Contains(current.Control.Nodes, id) })
		})
		shard := current.Shards[index]
		key := "0/tile"
		for number := 1; !shard.Range.Contains(tile.NewRoutingKey(heldBucket, key)); number++ {
			key = fmt.Sprint(number, "/tile")
		}
		source := r.newTile(key, 100)
		r.Require(owner.CreateBucket(background, heldBucket))
		r.Require(getError(owner.Put(background, heldBucket, source)))
		var voters []*simcluster.Machine
		for _, id := range shard.Nodes {
			voters = append(voters, r.Machines[id-1])
		}
		outsiders := slices.DeleteFunc(r.GetAddresses(), func(address string) bool { return slices.Contains(listAddresses(voters), address) })
		r.Network.Partition(listAddresses(voters[1:]), outsiders)
		r.Require(owner.SetLegalHolds(background, heldBucket, newLegalHold(key)))
		voters[0].Kill()
		r.Sleep(failoverTime)
		ctx, cancel := context.WithCancel(background)
		r.World.After(callTimeout, cancel)
		if err := owner.Delete(ctx, heldBucket, key); err == nil {
			r.Fatalf("a new leader has deleted the held tile")
		}
		r.Network.Heal()
		voters[0].Start()
		r.WaitUntilHealthy()
		requireErrors(r.Cluster, client.ErrLegalHold, map[string]error{"Delete": owner.Delete(background, heldBucket, key)})
		r.Require(r.removeHeldTiles())
	})
}

func TestDelayedReleaseDoesNotEndALaterHold(t *testing.T) {
	runScenario(t, simcluster.Options{}, func(r *trial) {
		owner, hold := r.observer.client, newLegalHold("case-1")
		r.Require(owner.CreateBucket(background, heldBucket))
		r.Require(owner.SetLegalHolds(background, heldBucket, hold))
		delayed := protocol.BucketRequest{Action: protocol.BucketReleaseLegalHolds, Name: heldBucket, LegalHolds: []client.LegalHold{hold}, KnownVersion: r.GetStatus().MapVersion}
		r.Require(owner.SetLegalHolds(background, heldBucket, hold))
		response, err := rpc.CallJSON[protocol.MapResponse](background, r.Admin, r.Machines[0].Address, rpc.MethodChangeBucket, time.Second, delayed)
		if count := r.GetStatus().LegalHoldCount; err != nil || response.Status != protocol.StatusInvalid || count != 1 {
			r.Fatalf("the delayed release returned %+v and %v, and left %d holds; expected a refusal", response, err, count)
		}
	})
}

func TestThousandsOfLegalHoldsSurviveSplitsAndForcedRecovery(t *testing.T) {
	t.Parallel()
	const holdCount = 3000
	for _, group := range []clustermap.ShardID{clustermap.ControlShard, 1} {
		t.Run(fmt.Sprint("group-", group), func(t *testing.T) {
			options := simcluster.Options{NodeCount: 7, ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 700 }}
			runRecoveryScenario(t, options, func(s *recoveryScenario) {
				holds := make([]client.LegalHold, holdCount)
				for index := range holds {
					holds[index] = newLegalHold(fmt.Sprint("old-", index))
				}
				s.Require(s.client.SetLegalHolds(background, simcluster.Bucket, holds...))
				requireHeld := func() {
					for number := range 6 {
						requireErrors(s.Cluster, client.ErrLegalHold, map[string]error{"Delete": s.client.Delete(background, simcluster.Bucket, fmt.Sprintf("old-%d/000", number))})
					}
					if listed, err := s.client.ListLegalHolds(background, "", ""); err != nil || len(listed) != holdCount {
						s.Fatalf("the list has %d holds and error %v, expected %d holds", len(listed), err, holdCount)
					}
				}
				s.writeSlides("more")
				s.WaitForStatus("a split", time.Minute, func(current *status.Status) bool { return current.ShardCount > 1 && current.Health == status.HealthOK })
				requireHeld()
				lost := s.chooseMembers(group, 3)
				s.failUnderLoad(lost, (*simcluster.Machine).WipeSSD)
				startIfStopped(lost...)
				s.runRecovery(true, "Recovered groups")
				s.WaitUntilHealthy()
				requireHeld()
				s.Require(s.client.ReleaseLegalHolds(background, simcluster.Bucket, holds[0]))
				s.deleteTile("old-0/000")
			})
		})
	}
}
