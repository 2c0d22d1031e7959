package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

// The put outlasts the change logs, which other keys of its slide fill.
func TestLongPutDependsOnlyOnItsOwnKey(t *testing.T) {
	t.Parallel()
	const key = "slide/image.svs"
	for _, test := range []struct{ exists, isDeleted, hasFailover, hasFailedDeletes bool }{
		{}, {exists: true}, {exists: true, hasFailover: true}, {isDeleted: true}, {exists: true, isDeleted: true, hasFailover: true},
		{exists: true, hasFailedDeletes: true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
				gateway, other := r.dialWriter("writer:1"), r.observer.client
				if test.exists {
					r.Require(getError(other.Put(background, scratchBucket, r.newTile(key, 100))))
				}
				r.Sleep(2 * time.Second) // The allowance for clock drift moves the deadline back by 1 ms for each second.
				var otherKeys []string
				for index := range 1100 {
					otherKeys = append(otherKeys, fmt.Sprint("slide/", index))
				}
				for index := 0; test.hasFailedDeletes && index < len(otherKeys); index++ { // A replica has fewer key pins.
					if err := other.DeleteIf(background, scratchBucket, otherKeys[index], client.Condition{IfMD5: new([16]byte)}); !errors.Is(err, client.ErrNotFound) {
						r.Fatalf("a conditional delete returned %v, expected ErrNotFound", err)
					}
				}
				source := newObject(key, r.newObjectContent(600_000))
				source.Verify = func(*client.Info) error {
					for round := range 4 {
						r.Sleep(61 * time.Second)
						if test.isDeleted && round == 0 {
							r.Require(other.Delete(background, scratchBucket, key))
						}
						r.Require(other.DeleteBatch(background, scratchBucket, otherKeys)[0].Err)
					}
					if test.hasFailover {
						r.findShard()[0].Kill()
					}
					return nil
				}
				_, err := gateway.PutObject(router.WithCaller(background, newRemoteCaller(r.Main, time.Millisecond)), scratchBucket, source)
				if !test.isDeleted {
					r.Require(err)
				} else if !errors.Is(err, client.ErrRefused) {
					r.Fatalf("the put of the deleted key returned %v, expected a refusal", err)
				}
				startIfStopped(r.Machines...)
				r.Require(errors.Join(r.emptyScratchBucket(), other.DeleteBucket(background, scratchBucket)))
			})
		})
	}
}

// The key moves to the child of a split, whose parent receives no further renewal of the pin.
func TestLongPutDependsOnlyOnItsOwnKeyAfterASplit(t *testing.T) {
	t.Parallel()
	const key = "slide/image.svs"
	for name, test := range map[string]struct{ burstCount, minuteCount int }{
		"long after it": {minuteCount: 9}, "with a burst before the next renewal": {burstCount: 250},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 100 }}
			runTrial(t, options, func(r *trial) {
				gateway, other := r.dialWriter("writer:1"), r.observer.client
				r.Require(getError(other.Put(background, scratchBucket, r.newTile(key, 100))))
				r.Sleep(2 * time.Second)
				parentSlide := "other/"
				for tile.NewRoutingKey(scratchBucket, parentSlide) > tile.NewRoutingKey(scratchBucket, key) {
					parentSlide = "o" + parentSlide
				}
				deleteKeys := func(slide string) {
					keys := make([]string, 1100)
					for index := range keys {
						keys[index] = fmt.Sprint(slide, "-absent-", index)
					}
					r.Require(other.DeleteBatch(background, scratchBucket, keys)[0].Err)
				}
				fillChangeLogs := func(minuteCount int) {
					for range minuteCount {
						r.Sleep(61 * time.Second)
						deleteKeys("slide/")
						deleteKeys(parentSlide)
					}
				}
				source := newObject(key, r.newObjectContent(600_000))
				source.Verify = func(*client.Info) error {
					fillChangeLogs(3)
					r.Sleep(8 * time.Second)
					for index := range 110 {
						r.Require(getError(other.Put(background, scratchBucket, client.Tile{Key: fmt.Sprint(parentSlide, index)})))
					}
					r.WaitForStatus("a split", time.Minute, func(current *status.Status) bool { return current.ShardCount == 2 })
					r.Require(getError(gateway.Head(background, scratchBucket, key))) // A node receives the new map by itself.
					r.Sleep(2 * time.Second)
					for range test.burstCount {
						deleteKeys("slide/")
					}
					fillChangeLogs(test.minuteCount)
					return nil
				}
				r.Require(getError(gateway.PutObject(router.WithCaller(background, newRemoteCaller(r.Main, time.Millisecond)), scratchBucket, source)))
			})
		})
	}
}

// The part replaces another, and outlasts the change logs, whose summary includes its own pieces.
func TestLongPartDependsOnlyOnItsOwnNumber(t *testing.T) {
	t.Parallel()
	const key = "slide/image.svs"
	for _, isOvertaken := range []bool{false, true} {
		t.Run(fmt.Sprint("isOvertaken=", isOvertaken), func(t *testing.T) {
			runScenario(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
				gateway, other := r.dialWriter("writer:1"), r.observer.client
				uploadID, err := other.CreateUpload(background, scratchBucket, key, client.Attributes{})
				r.Require(err)
				uploadPart := func(size int) {
					r.Require(getError(other.UploadPart(background, scratchBucket, uploadID, 1, newObject(key, r.newObjectContent(size)))))
				}
				uploadPart(100)
				r.Sleep(2 * time.Second)
				var otherKeys []string
				for index := range 1100 {
					otherKeys = append(otherKeys, fmt.Sprint("other/", index))
				}
				expectedSize := 600_000
				source := newObject(key, r.newObjectContent(expectedSize))
				source.Verify = func(*client.Info) error {
					for round := range 4 {
						r.Sleep(61 * time.Second)
						if isOvertaken && round == 0 {
							expectedSize = 200
							uploadPart(expectedSize)
						}
						r.Require(other.DeleteBatch(background, scratchBucket, otherKeys)[0].Err)
					}
					return nil
				}
				_, err = gateway.UploadPart(router.WithCaller(background, newRemoteCaller(r.Main, time.Millisecond)), scratchBucket, uploadID, 1, source)
				if !isOvertaken {
					r.Require(err)
				} else if !errors.Is(err, client.ErrRefused) {
					r.Fatalf("the overtaken part returned %v, expected a refusal", err)
				}
				parts, err := other.ListParts(background, scratchBucket, key, uploadID, 0, 2)
				if err != nil || len(parts) != 1 || parts[0].Size != expectedSize {
					r.Fatalf("ListParts returned %v and %v, expected one part of %d bytes", parts, err, expectedSize)
				}
				r.Require(errors.Join(other.AbortUpload(background, scratchBucket, key, uploadID), other.DeleteBucket(background, scratchBucket)))
			})
		})
	}
}
