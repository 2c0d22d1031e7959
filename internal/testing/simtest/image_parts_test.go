package simtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// These tests show that a change of the descriptor or of a named directory ends the completion of an image.

// imagePartDelay exceeds the longest interval of a shard's publications.
const imagePartDelay = 6 * time.Second

// createImage puts part just before the marker.
func (r *trial) createImage(name, part string, tileCount int) markedSlide {
	image := r.createMarkedSlide(name, tileCount)
	r.Require(image.putTile(background, r.newTile(part, 20)))
	r.Require(image.putTile(background, image.getMarker()))
	return image
}

func runWithImages(t *testing.T, scenario func(r *trial)) {
	t.Parallel()
	runTrial(t, simcluster.Options{Seed: 1, NodeCount: 5, ShardCount: 4}, func(r *trial) {
		r.Require(r.observer.client.CreateBucket(background, scratchBucket))
		scenario(r)
	})
}

func TestChangeOfAPartEndsTheCompletionOfItsImage(t *testing.T) {
	runWithImages(t, func(r *trial) {
		store := r.observer.client
		r.Require(store.SetBucketSettings(background, scratchBucket, client.BucketSettings{UndeletePeriod: new(time.Hour)}))
		for _, layout := range [][2]string{{"a/S_files/", "a/S.dzi"}, {"b/S.zarr/", "b/S.zarr/s1/c/0/0"}, {"c/S.zarr/", "c/S.zarr/0/s0/zarr.json"}} {
			image, part := r.createImage(layout[0], layout[1], 3), layout[1]
			for _, change := range []func() error{
				func() error { return image.putTile(background, r.newTile(part, 20)) },
				func() error { return store.Delete(background, scratchBucket, part) },
				func() error { return getError(store.DeletePrefix(background, scratchBucket, part, time.Time{})) },
			} {
				r.Sleep(imagePartDelay)
				image.requireCompletion(true, "a marker that follows its part, or a restore of that")
				page, err := store.ReadChanges(background, scratchBucket, client.ChangeOptions{Cursor: client.CursorNow, Prefix: image.name, IsSynced: true})
				r.Require(err)
				r.Sleep(time.Second)
				r.Require(change())
				later, err := store.ReadChanges(background, scratchBucket, client.ChangeOptions{Cursor: page.Cursor, Prefix: image.name + tile.CompletionMarker, IsSynced: true})
				if r.Require(err); len(later.Changes) == 0 || later.Changes[0].Slide != image.name || later.Changes[0].Event != client.EventChanged {
					r.Fatalf("after a change of %s, the feed has %+v, expected a change of the image", part, later.Changes)
				}
				image.requireCompletion(false, "a change of "+part)
				r.Require(getError(store.Restore(background, scratchBucket, client.Selection{Prefix: part[:2]}, page.CompleteUntil)))
			}
		}
	})
}

func TestRestoreCompletesNoImageWhosePartWasHalfRewritten(t *testing.T) {
	checkHalfRewrittenImages(t, imagePartDelay)
}

func TestRestoreCompletesNoImageWhosePartHasUnpublishedChanges(t *testing.T) {
	checkHalfRewrittenImages(t, 0)
}

// checkHalfRewrittenImages starts each restore restoreDelay after the preceding step.
func checkHalfRewrittenImages(t *testing.T, restoreDelay time.Duration) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		store := r.observer.client
		r.Require(store.CreateBucket(background, scratchBucket))
		// A shard publishes every 4 s while its changes continue.
		r.Main.Go(func() {
			for ; ; r.Sleep(500 * time.Millisecond) {
				r.Require(getError(store.Put(background, simcluster.Bucket, client.Tile{Key: "busy/tile"})))
			}
		})
		r.Require(store.SetBucketSettings(background, scratchBucket, client.BucketSettings{UndeletePeriod: new(time.Hour)}))
		for round := range 8 {
			name := fmt.Sprintf("S%d.zarr/", round)
			image := r.createImage(name, name+"s0/0", 3)
			// Every other pair of rounds has the first change in the same publication as the upload.
			r.Sleep(choose(r.random, time.Second, 2*time.Second) + time.Duration(round/2%2)*imagePartDelay)
			intactAt := r.Main.WallTime()
			var halfAt time.Time
			for index := range 20 {
				r.Sleep(50 * time.Millisecond)
				if r.Require(image.putTile(background, r.newTile(fmt.Sprint(name, "s0/", index), 20))); index == 5 {
					halfAt = r.Main.WallTime()
				}
			}
			if round%2 == 0 {
				r.Require(image.putTile(background, image.getMarker()))
			}
			for _, asOf := range []time.Time{halfAt, intactAt} {
				r.Sleep(restoreDelay)
				r.Require(getError(store.Restore(background, scratchBucket, client.Selection{Prefix: name}, asOf)))
				r.Sleep(imagePartDelay)
				image.requireCompletion(asOf.Equal(intactAt), fmt.Sprint("a restore as of ", asOf))
			}
		}
	})
}

func TestImageKeepsItsCompletionBesideLabelsAndOtherDescriptors(t *testing.T) {
	runWithImages(t, func(r *trial) {
		images := []markedSlide{r.createImage("S.zarr/", "S.zarr/s0/0", 3), r.createImage("S_files/", "S.dzi", 3)}
		r.Sleep(time.Second)
		for _, key := range []string{"S.zarr/labels/zarr.json", "S.zarr/labels/cells/s0/0", "S.zarr/s0/_SUCCESS", "T.dzi"} {
			r.Require(images[0].putTile(background, r.newTile(key, 20)))
		}
		// The next leaders read the unreleased changes again.
		r.killAll()
		startIfStopped(r.Machines...)
		r.WaitUntilHealthy()
		r.Sleep(imagePartDelay)
		for _, image := range images {
			image.requireCompletion(true, "changes that it does not need")
		}
	})
}

func TestChangeOfAPartEndsACompletionAfterACrash(t *testing.T) {
	t.Parallel()
	runTrial(t, getMarkerOptions(1), func(r *trial) {
		r.Require(r.observer.client.CreateBucket(background, scratchBucket))
		image := r.createImage("S_files/", "S.dzi", 200)
		r.Sleep(time.Second)
		r.Require(r.observer.client.Delete(background, scratchBucket, "S.dzi"))
		r.killAll()
		startIfStopped(r.Machines...)
		r.WaitUntilHealthy()
		r.Sleep(imagePartDelay)
		image.requireCompletion(false, "the delete of the descriptor")
		r.Require(image.putTile(background, image.getMarker()))
		image.requireCompletion(true, "another marker")
	})
}

func TestChangeOfAPartEndsACompletionBehindUnpublishedChanges(t *testing.T) {
	t.Parallel()
	var isDown bool
	configure := func(config *node.Config) { config.Server = logOutageServer{config.Server, &isDown} }
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configure}, func(r *trial) {
		r.Require(r.observer.client.CreateBucket(background, scratchBucket))
		startFeedReader(r.Cluster, r.observer.client, client.ChangeOptions{})
		image := r.createImage("S_files/", "S.dzi", 3)
		r.Sleep(imagePartDelay)
		isDown = true
		// These keys exceed the 4 MiB of one publication, and are too few for a coalescing.
		for range 6 {
			r.putFormattedKeys("flat/"+strings.Repeat("k", 900)+"%x", 1000)
		}
		image.requireCompletion(true, "changes of other slides")
		r.Require(r.observer.client.Delete(background, scratchBucket, "S.dzi"))
		r.Sleep(imagePartDelay)
		image.requireCompletion(false, "the delete of the descriptor")
	})
}

// logTimeoutServer answers the appends to the change log only after their timeout while *isDown.
type logTimeoutServer struct {
	rpc.Server
	scheduler sched.Scheduler
	isDown    *bool
}

func (s logTimeoutServer) Handle(method rpc.Method, handler rpc.Handler) {
	s.Server.Handle(method, func(request rpc.Request) ([][]byte, error) {
		if method == rpc.MethodAppendChanges && *s.isDown {
			s.scheduler.NewSignal().Wait(background, 4*time.Second)
			return nil, context.DeadlineExceeded
		}
		return handler(request)
	})
}

func TestChangesOfManyPartsEndTheCompletionsWhileTheChangeLogIsDown(t *testing.T) {
	t.Parallel()
	var isDown bool
	configure := func(config *node.Config) { config.Server = logTimeoutServer{config.Server, config.Scheduler, &isDown} }
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configure}, func(r *trial) {
		store := r.observer.client
		r.Require(store.CreateBucket(background, scratchBucket))
		startFeedReader(r.Cluster, store, client.ChangeOptions{})
		var images []string
		for index := range 600 {
			images = append(images, fmt.Sprint("study/", index, "_files/"))
			r.Require(getError(store.Put(background, scratchBucket, r.newTile(images[index]+"0/0", 20))))
			r.Require(getError(store.Put(background, scratchBucket, client.Tile{Key: images[index] + tile.CompletionMarker})))
		}
		requireCompleteCount := func(expected int) {
			r.Sleep(2 * imagePartDelay)
			states, err := store.ReadSlideStates(background, scratchBucket, images)
			r.Require(err)
			if count := len(slices.DeleteFunc(states, func(state client.SlideState) bool { return !state.IsComplete })); count != expected {
				r.Fatalf("%d images are complete, expected %d", count, expected)
			}
		}
		requireCompleteCount(len(images))
		isDown = true
		for index := range images {
			r.Require(getError(store.Put(background, scratchBucket, r.newTile(fmt.Sprint("study/", index, ".dzi"), 20))))
		}
		requireCompleteCount(0)
	})
}

var imageLayouts = [][2]string{{"a/S_files/", "a/S.dzi"}, {"b/S.zarr/", "b/S.zarr/s1/c/0/0"}}

func TestAbandonedMarkerCompletesNoLaterChangeOfAPart(t *testing.T) {
	t.Parallel()
	for name, abandon := range map[string]func(s markedSlide, gateway *client.Client, part string) func(){
		"paused gateway": func(s markedSlide, gateway *client.Client, _ string) func() {
			return s.abandonMarker(gateway, false, false)
		},
		"proxy": func(s markedSlide, gateway *client.Client, _ string) func() {
			return s.abandonMarker(gateway, true, false)
		},
		"proxy and new leaders": func(s markedSlide, gateway *client.Client, _ string) func() {
			return s.abandonMarker(gateway, true, true)
		},
		"ticket": func(s markedSlide, gateway *client.Client, _ string) func() {
			ticket, newCaller := s.issueTicket(gateway, s.getMarker().Key), s.abandonBehindProxy(true)
			return func() {
				s.Sleep(protocol.MaxFreshSignatureAge)
				_, _ = gateway.Put(router.WithTicket(router.WithCaller(background, newCaller()), ticket), scratchBucket, s.getMarker())
			}
		},
		"archive": func(s markedSlide, gateway *client.Client, part string) func() {
			return s.abandonArchive(gateway, s.newTile(part+"0", 20), s.getMarker())
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithImages(t, func(r *trial) {
				for index, layout := range imageLayouts {
					image, part := r.createMarkedSlide(layout[0], 3), layout[1]
					release := abandon(image, r.Dial(r.Main, fmt.Sprint("writer:", index+1)), part)
					r.Sleep(minCallerTimeout + 10*time.Millisecond)
					r.Require(image.putTile(background, r.newTile(part, 20)))
					release()
					r.Sleep(imagePartDelay)
					image.requireCompletion(false, "an abandoned marker")
				}
			})
		})
	}
}

func TestLateCallsCompleteTheirOwnImage(t *testing.T) {
	runWithImages(t, func(r *trial) {
		for _, layout := range imageLayouts {
			image, part := r.createMarkedSlide(layout[0], 3), r.newTile(layout[1], 20)
			image.uploadInSteps(r.startLateCall().ctx, r.observer.client, []client.Tile{part, image.getMarker()})
			image.requireCompletion(true, "a late archive")
			r.Sleep(imagePartDelay)
			for _, member := range []client.Tile{r.newTile(part.Key, 20), image.getMarker()} {
				r.Require(image.putTile(router.WithCaller(background, r.newSignedCaller(3*time.Second)), member))
			}
			r.Sleep(imagePartDelay)
			image.requireCompletion(true, "puts with a slow clock")
			for _, member := range []client.Tile{r.newTile(part.Key, 20), image.getMarker()} {
				ctx := router.WithCaller(background, r.newSignedCaller(3*time.Second))
				r.Require(image.putTile(router.WithTicket(ctx, image.issueTicket(r.observer.client, member.Key)), member))
			}
			image.requireCompletion(true, "puts with tickets and a slow clock")
		}
	})
}

func TestExpiryOfIndexedDescriptorsEndsTheCompletionsOfTheirImages(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 5, ShardCount: 2, Settings: clustermap.Settings{ChunkSize: 16 << 10, SlideIndexDelay: time.Second}}
	options.Configure = func(config *node.Config) {
		config.SlideIndex = jobs.SlideIndexOptions{BlockTileCount: 16, IsUnbudgeted: true}
	}
	runTrial(t, options, func(r *trial) {
		store := r.observer.client
		r.Require(store.CreateBucket(background, scratchBucket))
		var descriptors []client.Tile
		for index := range 64 {
			descriptors = append(descriptors, r.newTile(fmt.Sprintf("study/%02d.dzi", index), 4000))
		}
		r.Require(findResultError(store.Upload(background, scratchBucket, descriptors)))
		r.WaitForStatus("a slide index", time.Minute, func(current *status.Status) bool { return current.SlideIndexTileCount >= 48 })
		cutoff := r.Main.WallTime()
		r.Sleep(time.Second)
		image := r.createMarkedSlide("study/30_files/", 3)
		r.Require(image.putTile(background, image.getMarker()))
		r.Sleep(imagePartDelay)
		r.Require(getError(store.DeletePrefix(background, scratchBucket, "study/", cutoff)))
		r.Sleep(imagePartDelay)
		image.requireCompletion(false, "the expiry of its descriptor")
	})
}

// shardOutageServer fails the appends to the change log that contain *name, unless that is empty.
type shardOutageServer struct {
	rpc.Server
	name *string
}

func (s shardOutageServer) Handle(method rpc.Method, handler rpc.Handler) {
	s.Server.Handle(method, func(request rpc.Request) ([][]byte, error) {
		if method == rpc.MethodAppendChanges && *s.name != "" && bytes.Contains(request.Body, []byte(*s.name)) {
			return nil, context.DeadlineExceeded
		}
		return handler(request)
	})
}

func TestSyncedReadWaitsForTheEndOfAnImage(t *testing.T) {
	t.Parallel()
	var failingName string
	configure := func(config *node.Config) { config.Server = shardOutageServer{config.Server, &failingName} }
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 4, Configure: configure}, func(r *trial) {
		store := r.observer.client
		r.Require(store.CreateBucket(background, scratchBucket))
		for index := range 4 {
			part := fmt.Sprintf("%d-study/S.dzi", index)
			image := r.createImage(fmt.Sprintf("%d-study/S_files/", index), part, 3)
			r.Sleep(imagePartDelay)
			// A busy shard publishes its ordinary changes only when the read asks for them.
			for range 50 {
				r.Require(image.putTile(background, r.newTile(part+".txt", 20)))
				r.Sleep(200 * time.Millisecond)
			}
			start, err := store.ReadChanges(background, scratchBucket, client.ChangeOptions{Cursor: client.CursorNow, Prefix: image.getMarker().Key, IsSynced: true})
			failingName = "S_files/"
			r.Require(errors.Join(err, image.putTile(background, r.newTile(part, 20))))
			page, err := store.ReadChanges(background, scratchBucket, client.ChangeOptions{Cursor: start.Cursor, Prefix: image.getMarker().Key, IsSynced: true})
			if r.Require(err); !page.CompleteUntil.IsZero() {
				r.Fatalf("the synced read has the page %+v, although the end of the completion is unpublished", page)
			}
			failingName = ""
		}
	})
}

func TestKnownBugImageStaysCompleteAfterAnImmediateChangeOfAPart(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "after the delete of a level", func(t *testing.T) {
		runTrial(t, getMarkerOptions(1), func(r *trial) {
			r.Require(r.observer.client.CreateBucket(background, scratchBucket))
			image := r.createImage("S.zarr/", "S.zarr/s0/0", 3)
			r.Require(r.observer.client.Delete(background, scratchBucket, "S.zarr/s0/0"))
			r.Sleep(imagePartDelay)
			image.requireCompletion(false, "the delete of a level")
		})
	})
}

// The descriptor's shard may apply its part of the batch after the marker's.
func TestDelayedMarkerCompletesAChangeOfAPartOnlyIfItsCallerWaits(t *testing.T) {
	runWithImages(t, func(r *trial) {
		for index, layout := range imageLayouts {
			address := fmt.Sprint("writer:", index+1)
			image, sender := r.createMarkedSlide(layout[0], 3), r.Dial(r.Main, address)
			for _, isWaiting := range []bool{false, true} {
				r.Network.SetExtraLatency(address, 0)
				r.Require(sender.Delete(background, scratchBucket, image.getMarker().Key))
				r.Network.SetExtraLatency(address, 400*time.Millisecond)
				ctx, cancel := context.WithCancel(background)
				r.Main.Go(func() { _, _ = sender.Put(ctx, scratchBucket, image.getMarker()) })
				if r.Sleep(10 * time.Millisecond); !isWaiting {
					cancel()
				}
				r.Sleep(50 * time.Millisecond)
				r.Require(image.putTile(background, r.newTile(layout[1], 20)))
				r.Sleep(2 * imagePartDelay)
				image.requireCompletion(isWaiting, "a delayed marker")
				cancel()
			}
			r.Require(findResultError(sender.PutBatch(background, scratchBucket, []client.Tile{r.newTile(layout[1], 20), image.getMarker()})))
		}
	})
}

func TestKnownBugAbandonedMarkerCompletesAnImageThatHasLostALevel(t *testing.T) {
	knownbug.ExpectFailure(t, "after an abandoned marker", func(t *testing.T) {
		runWithImages(t, func(r *trial) {
			image := r.createMarkedSlide("S.zarr/", 3)
			r.Require(image.putTile(background, r.newTile("S.zarr/s1/0", 20)))
			r.Sleep(imagePartDelay)
			release := image.abandonMarker(r.Dial(r.Main, "writer:1"), true, false)
			r.Sleep(time.Second)
			r.Require(getError(r.observer.client.DeletePrefix(background, scratchBucket, "S.zarr/s1/", time.Time{})))
			r.Sleep(time.Minute)
			release()
			image.requireCompletion(false, "an abandoned marker")
		})
	})
}

func TestBatchWithADescriptorAndAMarkerCompletesItsImage(t *testing.T) {
	runWithImages(t, func(r *trial) {
		var images []markedSlide
		for index := range 32 {
			name := fmt.Sprint("study-", index, "/S")
			image, write := markedSlide{trial: r, name: name + "_files/"}, choose(r.random, r.observer.client.Upload, r.observer.client.PutBatch)
			for _, result := range write(background, scratchBucket, []client.Tile{r.newTile(name+".dzi", 20), r.newTile(image.name+"0/0", 20), image.getMarker()}) {
				r.Require(result.Err)
			}
			images = append(images, image)
		}
		r.Sleep(imagePartDelay)
		for _, image := range images {
			image.requireCompletion(true, "a batch with its descriptor")
		}
	})
}
