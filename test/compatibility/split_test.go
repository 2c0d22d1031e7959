package compatibility

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// An archive whose name ends with splitSuffix also has a slide that a split has divided, so that
// two shards share its segments.
const (
	splitSuffix         = "-split.tar.gz"
	splitBucket         = "split"
	splitSlideTileCount = 1600
	splitTileCount      = 1500
)

// getSplitTile returns a tile of the divided slide, in key order. Archives depend on it, so it must not change.
func getSplitTile(index int) client.Tile {
	key := fmt.Sprintf("large_files/12/%04d_0.jpeg", index)
	return client.Tile{Key: key, Data: bytes.Repeat([]byte(key), 10+index%20)}
}

func waitForStatus(t *testing.T, cluster *localcluster.Cluster, description string, isExpected func(*status.Status) bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isExpected(clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute)); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			current := clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute)
			t.Fatalf("expected %s, but the status has %d segments, %d live bytes and %d dead bytes", description, current.SegmentCount, current.LiveBytes, current.DeadBytes)
		}
	}
}

func writeSplitSlide(t *testing.T, cluster *localcluster.Cluster, connected *client.Client) {
	require(t, connected.CreateBucket(t.Context(), splitBucket))
	tiles := make([]client.Tile, splitSlideTileCount)
	for index := range tiles {
		tiles[index] = getSplitTile(index)
	}
	for _, result := range connected.Upload(t.Context(), splitBucket, tiles) {
		require(t, result.Err)
	}
	waitForStatus(t, cluster, "a split", func(current *status.Status) bool { return current.ShardCount > cluster.Options.ShardCount })
}

// verifySplitSlide reads the tiles from index first up to end.
func verifySplitSlide(t *testing.T, connected *client.Client, first, end int) {
	t.Helper()
	for index := first; index < end; index++ {
		expected := getSplitTile(index)
		if data, _, err := connected.Get(t.Context(), splitBucket, expected.Key); err != nil || !bytes.Equal(data, expected.Data) {
			t.Fatalf("tile %d of the divided slide: got %d bytes and error %v", index, len(data), err)
		}
	}
}

// countSharedSegments counts the flushed segment records of a stopped node whose segment another shard has sealed.
func countSharedSegments(t *testing.T, nodeDirectory string) (count int) {
	directory, err := device.OpenDirectory(node.GetStateDirectory(nodeDirectory), device.Options{})
	require(t, err)
	store, err := kv.OpenPebble(directory, "index", kv.PebbleOptions{})
	require(t, err)
	defer store.Close()
	iterator, err := store.NewIterator(kv.Span{Start: []byte("s"), End: []byte("t")})
	require(t, err)
	defer iterator.Close()
	for isValid := iterator.SeekGE([]byte("s")); isValid; isValid = iterator.Next() {
		// The key is 's', the shard, 'g' and the segment ID, which starts with the shard that has sealed it.
		if key := iterator.Key(); key[5] == 'g' && uint32(key[6]) != binary.BigEndian.Uint32(key[1:]) {
			count++
		}
	}
	return count
}

// TestSharedSegmentsOfAReleaseAreFreed requires that the owner shard keeps a segment for its referencing shard, and frees it after both.
func TestSharedSegmentsOfAReleaseAreFreed(t *testing.T) {
	for _, archive := range listArchives(t, splitSuffix) {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			if countSharedSegments(t, filepath.Join(extractArchive(t, archive), "node-0")) == 0 {
				t.Fatal("the archive has no shared segment")
			}
			cluster := startArchive(t, archive)
			connected := dial(t, cluster)
			verifySplitSlide(t, connected, 0, splitSlideTileCount)
			finalizeUpgrade(t, cluster)

			const deletedCount = splitSlideTileCount - 100
			for index := range deletedCount {
				require(t, connected.Delete(t.Context(), splitBucket, getSplitTile(index).Key))
			}
			_, err := connected.Purge(t.Context(), splitBucket, "large")
			require(t, err)
			verifySplitSlide(t, connected, deletedCount, splitSlideTileCount)
			verifyTiles(t, connected)

			if strings.HasSuffix(archive, level2Suffix) {
				deleteLevel2Data(t, connected)
			}
			if strings.HasSuffix(archive, level3Suffix) {
				deleteLevel3Data(t, connected)
			}
			for _, name := range []string{bucket, splitBucket} {
				_, err := connected.DeletePrefix(t.Context(), name, "", time.Time{})
				require(t, err)
			}
			waitForStatus(t, cluster, "no segment", func(current *status.Status) bool {
				// Audit records share up to three segments of that archive, and keep them.
				if strings.HasSuffix(archive, level3Suffix) {
					return current.SegmentCount <= 3 && current.LiveBytes == 0
				}
				return current.SegmentCount == 0
			})
		})
	}
}
