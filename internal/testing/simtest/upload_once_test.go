package simtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// The first completer is slow, so the second one falls between each two of its requests.
func TestOnlyOneCompletionOfAnUploadSucceeds(t *testing.T) {
	t.Parallel()
	for _, isDeletedBetween := range []bool{false, true} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 3}, func(r *trial) {
			const latency, stepCount = 50 * time.Millisecond, 24
			writers := [2]*client.Client{r.Dial(r.Main, "writer:1"), r.observer.client}
			var winCounts [2]int
			for step := range stepCount {
				key := fmt.Sprint("slide/", step)
				contents := [][]byte{r.newObjectContent(1000), r.newObjectContent(300_000)}
				id, parts, err := uploadParts(background, r.observer.client, key, contents...)
				r.Require(err)
				var failures [2]error
				complete := func(index int) {
					_, failures[index] = writers[index].CompleteUpload(background, simcluster.Bucket, key, id, parts[index:index+1], client.Attributes{}, client.Condition{})
				}
				r.Network.SetExtraLatency("writer:1", latency)
				r.runParallel(func() { complete(0) }, func() {
					r.Sleep(time.Duration(step) * latency * 3 / 4)
					if isDeletedBetween {
						r.Require(r.observer.client.Delete(background, simcluster.Bucket, key))
					}
					complete(1)
				})
				winner := 0
				if failures[0] != nil {
					winner = 1
				}
				if failures[winner] != nil || !errors.Is(failures[1-winner], client.ErrNoSuchUpload) {
					r.Fatalf("step %d: the completions returned %v, expected one success and ErrNoSuchUpload", step, failures)
				}
				if winCounts[winner]++; !isDeletedBetween {
					r.requireObject(key, contents[winner])
				}
			}
			if winCounts[0] == 0 || winCounts[1] == 0 {
				r.Fatalf("the writers have won %v times, expected both to win", winCounts)
			}
		})
	}
}

func TestAttemptsOfACreationOpenOneUpload(t *testing.T) {
	runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
		createUpload := func(call string, attempt int) string {
			id, err := gateway.CreateUpload(r.newSDKAttempt(call, attempt), simcluster.Bucket, "slide/0", client.Attributes{})
			r.Require(err)
			return id
		}
		var ids [3]string
		r.runParallel(func() { ids[0] = createUpload("call", 2) }, func() {
			r.Sleep(time.Millisecond)
			ids[1] = createUpload("call", 3)
		})
		r.Require(gateway.AbortUpload(background, simcluster.Bucket, "slide/0", ids[0]))
		ids[2] = createUpload("call", 4)
		page, err := gateway.ListUploads(background, simcluster.Bucket, client.ListUploadsOptions{})
		if err != nil || len(page.Uploads) > 0 || ids[1] != ids[0] || ids[2] != ids[0] {
			r.Fatalf("the attempts returned %v, and left %v open with error %v, expected one ID and no open upload", ids, page.Uploads, err)
		}
	})
}

// The input equals that of two calls; see journal/bugs/large-objects/creation-opens-two-uploads.md.
func TestKnownBugRetriedCreationWithoutAnIDOpensTwoUploads(t *testing.T) {
	knownbug.ExpectFailure(t, "one call has opened 2 uploads", func(t *testing.T) {
		runHistoryTrial(t, clustermap.Settings{}, func(r *trial, gateway *client.Client) {
			for range 2 {
				r.Require(getError(gateway.CreateUpload(r.newUnmarkedAttempt(), simcluster.Bucket, "slide/0", client.Attributes{})))
			}
			page, err := gateway.ListUploads(background, simcluster.Bucket, client.ListUploadsOptions{})
			if r.Require(err); len(page.Uploads) != 1 {
				r.Fatalf("one call has opened %d uploads", len(page.Uploads))
			}
		})
	})
}

func TestUploadIfAbsentFailsItsConditionForIndexedTiles(t *testing.T) {
	runWithIndexedSlide(t, func(s *indexedSlide) {
		var tiles []client.Tile
		for _, key := range s.keys {
			source := s.newTile(key, 6000)
			source.Condition.IfAbsent = true
			tiles = append(tiles, source)
		}
		for _, result := range s.client.Upload(background, simcluster.Bucket, tiles) {
			s.requireErrorIs("Upload of "+result.Info.Key, result.Err, client.ErrConditionFailed)
		}
	})
}
