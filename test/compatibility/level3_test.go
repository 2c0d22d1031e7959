package compatibility

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/tools/localcluster"
)

// An archive whose name ends with level3Suffix also has a complete slide with a slide index, and retained tiles.
const (
	level3Suffix     = "-retained" + uploadSuffix
	retainedBucket   = "retained"
	retainedSlide    = "case-2_files/"
	retainedCount    = 600
	completedSlide   = "case-3_files/"
	archivedDuration = "36500d"
)

func listSlideTiles(slide string) (tiles []client.Tile) {
	for index := range retainedCount {
		key := fmt.Sprintf("%s12/%d_%d.jpeg", slide, index/20, index%20)
		tiles = append(tiles, client.Tile{Key: key, Data: []byte(strings.Repeat(key, 40))})
	}
	return tiles
}

// writeLevel3Data deletes one indexed slide whole, over 10 s after the last put.
func writeLevel3Data(t *testing.T, cluster *localcluster.Cluster, connected *client.Client) {
	ctx := t.Context()
	require(t, connected.CreateBucket(ctx, retainedBucket))
	runCommand(t, cluster, "bucket", "set", "--bucket", retainedBucket, "--undelete-period", archivedDuration, "--quota", "1TiB")
	for _, slide := range []string{retainedSlide, completedSlide} {
		for _, result := range connected.Upload(ctx, retainedBucket, listSlideTiles(slide)) {
			require(t, result.Err)
		}
		_, err := connected.Put(ctx, retainedBucket, client.Tile{Key: slide + "_SUCCESS"})
		require(t, err)
	}
	runCommand(t, cluster, "settings", "--slide-index-delay", "1s")
	waitForStatus(t, cluster, "slide indexes", func(current *status.Status) bool { return current.SlideIndexTileCount > 0 })
	time.Sleep(10 * time.Second)
	runCommand(t, cluster, "settings", "--slide-index-delay", "6h")
	_, err := connected.DeletePrefix(ctx, retainedBucket, retainedSlide, time.Time{})
	require(t, err)
}

func TestRetainedTilesOfAReleaseAreRestored(t *testing.T) {
	for _, archive := range listArchives(t, level3Suffix) {
		for _, isFinalized := range []bool{false, true} {
			t.Run(fmt.Sprint(filepath.Base(archive), " finalized ", isFinalized), func(t *testing.T) {
				t.Parallel()
				cluster := startArchive(t, archive)
				if isFinalized {
					finalizeUpgrade(t, cluster)
				}
				connected := dial(t, cluster)
				marker, err := connected.Head(t.Context(), retainedBucket, completedSlide+"_SUCCESS")
				require(t, err)
				asOf := marker.ModifiedAt.Add(5 * time.Second).Format(time.RFC3339)
				runCommand(t, cluster, "restore", "--bucket", retainedBucket, "--prefix", retainedSlide, "--as-of", asOf, "--yes")
				for _, expected := range append(listSlideTiles(retainedSlide), listSlideTiles(completedSlide)...) {
					if data, _, err := connected.Get(t.Context(), retainedBucket, expected.Key); err != nil || !bytes.Equal(data, expected.Data) {
						t.Fatalf("%s has %d bytes with error %v, expected its archived content", expected.Key, len(data), err)
					}
				}
			})
		}
	}
}

func deleteLevel3Data(t *testing.T, connected *client.Client) {
	_, err := connected.DeletePrefix(t.Context(), retainedBucket, "", time.Time{})
	require(t, err)
	_, err = connected.Purge(t.Context(), retainedBucket, "")
	require(t, err)
}
