// Package compatibility checks that the data of each released format version still opens.
package compatibility

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

var newArchive = flag.String("write-archive", "", "write a cluster in the current format to this new file, whose name ends with "+level3Suffix)

const (
	bucket    = "slides"
	tileCount = 900
)

// getTile returns version 0 or 1 of a tile. Archives depend on it, so it must not change.
func getTile(index, version int) client.Tile {
	key := fmt.Sprintf("slide-%d_files/12/%d_%d.jpeg", index/300, index%300/20, index%20)
	return client.Tile{
		Key:        key,
		Data:       bytes.Repeat(fmt.Appendf(nil, "%s version %d;", key, version), index*7%250),
		Attributes: client.Attributes{ContentType: "image/jpeg", Metadata: map[string]string{"index": fmt.Sprint(index)}},
	}
}

func isDeleted(index int) bool { return index%11 == 0 }

func getVersion(index int) int {
	if index%13 == 0 {
		return 1
	}
	return 0
}

func require(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dial(t *testing.T, cluster *localcluster.Cluster) *client.Client {
	t.Helper()
	connected, err := client.Dial(t.Context(), cluster.GetClientConfig())
	require(t, err)
	t.Cleanup(func() { connected.Close() })
	return connected
}

func runTar(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.Command("tar", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("tar %v: %v\n%s", arguments, err, output)
	}
}

// TestWriteArchive stores a divided slide, and sealed, staged, overwritten and deleted tiles. The purge
// flushes the index, and the later changes are only in the journal.
func TestWriteArchive(t *testing.T) {
	if *newArchive == "" {
		t.Skip("needs -write-archive")
	}
	cluster := clustertest.Start(t, localcluster.Options{SplitTileCount: splitTileCount, ShardCount: 2, ChunkSize: 128 << 10, CapacitySize: 32 << 20})
	connected, ctx := dial(t, cluster), t.Context()
	writeSplitSlide(t, cluster, connected)
	writeLevel2Data(t, cluster, connected)
	writeOpenUpload(t, connected)
	writeLevel3Data(t, cluster, connected)
	require(t, connected.CreateBucket(ctx, bucket))
	tiles := make([]client.Tile, tileCount)
	for index := range tiles {
		tiles[index] = getTile(index, 0)
	}
	for _, result := range append(connected.Upload(ctx, bucket, tiles[:300]), connected.PutBatch(ctx, bucket, tiles[300:])...) {
		require(t, result.Err)
	}
	for index := range tiles {
		if getVersion(index) == 1 {
			_, err := connected.Put(ctx, bucket, getTile(index, 1))
			require(t, err)
		}
		if isDeleted(index) {
			require(t, connected.Delete(ctx, bucket, tiles[index].Key))
		}
		if index == tileCount/2 {
			_, err := connected.Purge(ctx, bucket, "slide-0")
			require(t, err)
		}
	}
	verifyTiles(t, connected)
	waitForStatus(t, cluster, "current checkpoints", func(current *status.Status) bool {
		return current.CheckpointBytes > 0 && current.CheckpointLagSeconds == 0
	})
	require(t, cluster.Down())
	runTar(t, "-czf", *newArchive, "--sparse", "--exclude=logs/*", "--exclude=run/*", "-C", cluster.Options.Directory, ".")
}

func verifyTiles(t *testing.T, connected *client.Client) {
	t.Helper()
	liveCount := 0
	for index := range tileCount {
		expected := getTile(index, getVersion(index))
		data, info, err := connected.Get(t.Context(), bucket, expected.Key)
		if isDeleted(index) {
			if !errors.Is(err, client.ErrNotFound) {
				t.Fatalf("deleted tile %d: got error %v, expected ErrNotFound", index, err)
			}
			continue
		}
		liveCount++
		if err != nil || !bytes.Equal(data, expected.Data) || info.Attributes.ContentType != "image/jpeg" || info.Attributes.Metadata["index"] != fmt.Sprint(index) {
			t.Fatalf("tile %d: got %d bytes, attributes %+v and error %v", index, len(data), info.Attributes, err)
		}
	}
	page, err := connected.List(t.Context(), bucket, client.ListOptions{})
	if require(t, err); len(page.Tiles) != liveCount {
		t.Fatalf("listing has %d tiles, expected %d", len(page.Tiles), liveCount)
	}
}

// verifyUsage waits for the count of the indexes that a release without usage has written.
func verifyUsage(t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	expected := status.Bucket{Name: bucket}
	for index := range tileCount {
		if !isDeleted(index) {
			expected.TileCount++
			expected.Bytes += int64(len(getTile(index, getVersion(index)).Data))
		}
	}
	expected.QuotaBytes = expected.Bytes
	var buckets []status.Bucket
	for deadline := time.Now().Add(time.Minute); buckets == nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		buckets = clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute).Buckets
	}
	if !slices.Contains(buckets, expected) {
		t.Fatalf("the buckets are %v, expected %v among them", buckets, expected)
	}
}

func listArchives(t *testing.T, suffix string) []string {
	archives, err := filepath.Glob("testdata/*" + suffix)
	require(t, err)
	if len(archives) == 0 {
		t.Fatalf("testdata has no file that ends with %s", suffix)
	}
	return archives
}

// extractArchive also moves the cluster to free ports.
func extractArchive(t *testing.T, archive string) (directory string) {
	directory = t.TempDir()
	runTar(t, "-xzf", archive, "--no-same-owner", "-C", directory)
	cluster, err := localcluster.Load(directory)
	require(t, err)
	const portCount = 32
	cluster.Options.BasePort, err = localcluster.FindFreePorts(portCount)
	require(t, err)
	content, err := json.Marshal(cluster)
	require(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "cluster.json"), content, 0o600)))
	return directory
}

func startArchive(t *testing.T, archive string) *localcluster.Cluster {
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: extractArchive(t, archive), Executable: clustertest.GetExecutable(t)})
	require(t, err)
	t.Cleanup(func() { require(t, cluster.Down()) })
	return cluster
}

func finalizeUpgrade(t *testing.T, cluster *localcluster.Cluster) {
	runCommand(t, cluster, "upgrade", "finalize")
	requireLevel(t, cluster, clustermap.LatestLevel)
}

func requireLevel(t *testing.T, cluster *localcluster.Cluster, expected clustermap.Level) {
	t.Helper()
	if level := clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute).FeatureLevel; level != expected {
		t.Fatalf("the feature level is %d, expected %d", level, expected)
	}
}

// verifyArchive reads and lists all data of an archive.
func verifyArchive(t *testing.T, cluster *localcluster.Cluster, archive string) {
	t.Helper()
	connected := dial(t, cluster)
	verifyTiles(t, connected)
	if strings.HasSuffix(archive, splitSuffix) {
		verifySplitSlide(t, connected, 0, splitSlideTileCount)
	}
	if strings.HasSuffix(archive, level2Suffix) {
		verifyObjects(t, connected, streamedKey, multipartKey)
	}
}

func requireNoLoggedError(t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	for index, node := range cluster.Nodes {
		log, err := os.ReadFile(node.LogFile)
		if require(t, err); strings.Contains(string(log), "level=ERROR") {
			t.Fatalf("node %d logged an error:\n%s", index, log)
		}
	}
}

func TestReleasedFormatsOpen(t *testing.T) {
	for _, archive := range listArchives(t, ".tar.gz") {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			cluster := startArchive(t, archive)
			if current := clustertest.WaitForHealth(t, cluster, status.HealthOK, time.Minute); current.SegmentCount == 0 || current.StagedBytes == 0 || current.CapacityBytesWritten["repair"] > 0 {
				t.Fatalf("cluster has %d segments, %d staged bytes and %d bytes of repair", current.SegmentCount, current.StagedBytes, current.CapacityBytesWritten["repair"])
			}
			archivedLevel := clustermap.Level2
			if strings.HasSuffix(archive, level3Suffix) {
				archivedLevel = clustermap.Level3
			}
			requireLevel(t, cluster, archivedLevel)
			verifyArchive(t, cluster, archive)
			verifyUsage(t, cluster)
			finalizeUpgrade(t, cluster)
			verifyArchive(t, cluster, archive)
			// The journals then have entries of both levels.
			_, err := dial(t, cluster).Put(t.Context(), bucket, getTile(1, 0))
			require(t, err)
			for index := range cluster.Nodes {
				require(t, cluster.KillNode(index))
			}
			cluster, err = localcluster.Up(t.Context(), cluster.Options)
			require(t, err)
			requireLevel(t, cluster, clustermap.LatestLevel)
			verifyUsage(t, cluster)
			requireNoLoggedError(t, cluster)
			require(t, errors.Join(cluster.KillNode(0), cluster.KillNode(3)))
			verifyArchive(t, cluster, archive)
		})
	}
}
