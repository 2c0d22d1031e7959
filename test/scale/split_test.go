package scale

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
)

// purgeMarker is in the contents of the tiles that the test purges.
const purgeMarker = "uE6gT3sW0aXf5iOr"

// flatDirectory is tiles whose keys are in random order. Every segment spans all of their key range.
type flatDirectory struct {
	*deployment
	contents map[string][]byte
}

// shareSegments uploads a flat directory to one shard, and then lets that split into at least eight.
// One tile in 16 has purgeMarker, and a key that ends in "-marked".
func shareSegments(t *testing.T, initFlags ...string) *flatDirectory {
	const nodeCount, batchCount, batchSize = 12, 20, 500
	d := &flatDirectory{startCustomDeployment(t, nodeCount, 1, 32<<20, initFlags...), map[string][]byte{}}
	random := rand.New(rand.NewPCG(1, 1))
	for batch := range batchCount {
		tiles := make([]client.Tile, batchSize)
		for index := range tiles {
			source := &tiles[index]
			source.Key, source.Data = fmt.Sprintf("flat/%016x", random.Uint64()), newNumberedTile(int64(batch*batchSize+index)).Data
			if index%16 == 0 {
				source.Key += "-marked"
				copy(source.Data, purgeMarker)
			}
			d.contents[source.Key] = source.Data
		}
		// Each call is two stripes at most, so that a stripe has keys from a wide range.
		for part := range slices.Chunk(tiles, 250) {
			for _, result := range d.client.Upload(t.Context(), testBucket, part) {
				d.require(result.Err)
			}
		}
	}
	before := d.waitUntilHealthy()
	for index := range d.configs {
		d.killNode(index)
		d.configs[index].SplitTileCount = batchCount * batchSize / 5
		d.startNode(index)
	}
	after := d.waitForStatus("the splits", func(current *status.Status) bool {
		return current.Health == status.HealthOK && current.ShardCount >= before.ShardCount+7 && current.LiveBytes == before.LiveBytes
	})
	if after.StoredBytes > before.StoredBytes*11/10 || after.DeadBytes > before.LiveBytes/10 {
		t.Fatalf("the splits left %d stored and %d dead bytes, expected them to share the %d bytes", after.StoredBytes, after.DeadBytes, before.StoredBytes)
	}
	return d
}

func (d *flatDirectory) deleteMatching(matches func(key string) bool) {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(d.contents)), func(key string) bool { return !matches(key) })
	for index, result := range d.client.DeleteBatch(d.Context(), testBucket, keys) {
		d.require(result.Err)
		delete(d.contents, keys[index])
	}
}

func (d *flatDirectory) verifyContents() {
	keys := slices.Collect(maps.Keys(d.contents))
	for index, result := range d.client.GetBatch(d.Context(), testBucket, keys) {
		if result.Err != nil || !bytes.Equal(result.Data, d.contents[keys[index]]) {
			d.Fatalf("%s has %d wrong bytes, or error %v", keys[index], len(result.Data), result.Err)
		}
	}
}

// measureAllocatedBytes asks the file system how much of the capacity files is not a hole.
func (d *flatDirectory) measureAllocatedBytes() (total int64) {
	const statBlockSize = 512
	for _, config := range d.configs {
		for _, disk := range config.CapacityDisks {
			var stat syscall.Stat_t
			d.require(syscall.Stat(disk.Path, &stat))
			total += stat.Blocks * statBlockSize
		}
	}
	return total
}

// waitForReclaim requires that the capacity files hold no more than 8+2 stripes that are one third dead.
func (d *flatDirectory) waitForReclaim(description string) {
	const storedPerTileByte, labelBytes = 1.26, 1 << 20
	startedAt, liveBytes := time.Now(), int64(len(d.contents)*len(newNumberedTile(0).Data))
	current := d.waitForStatus("the reclaim", func(current *status.Status) bool {
		return current.Health == status.HealthOK && current.LiveBytes == liveBytes && current.ReclaimBacklogBytes == 0 &&
			float64(d.measureAllocatedBytes()) <= storedPerTileByte*1.5*float64(liveBytes)+labelBytes
	})
	d.Logf("%s: %d live, %d dead and %d allocated bytes after %v, amplification %.2f",
		description, liveBytes, current.DeadBytes, d.measureAllocatedBytes(), time.Since(startedAt).Round(100*time.Millisecond), current.CapacityAmplification)
	d.verifyContents()
}

// findMarker returns the files of all nodes that contain purgeMarker.
func (d *flatDirectory) findMarker() (found []string) {
	d.require(filepath.WalkDir(d.directory, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = os.ReadFile(path)
		}
		if bytes.Contains(content, []byte(purgeMarker)) {
			found = append(found, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return found
}

func TestSharedSegmentsAreReclaimed(t *testing.T) {
	t.Parallel()
	for name, isDeleted := range map[string]func(key string) bool{
		"random": func(key string) bool { return key[len("flat/")+15] < 'c' },
		// The shard that sealed the segments keeps no tile, and the others a half of theirs.
		"owner": func(key string) bool { return key < "flat/8" || key[len("flat/")+15] < '8' },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := shareSegments(t, "--reclaim-time", "20s")
			d.deleteMatching(isDeleted)
			d.waitForReclaim(name + ", after deleting three quarters")
			d.deleteMatching(func(string) bool { return true })
			d.waitForReclaim(name + ", after deleting the rest")
		})
	}
}

// Too few tiles are deleted for a compaction, so only the purge rewrites their segments.
func TestPurgeErasesSharedSegments(t *testing.T) {
	t.Parallel()
	d := shareSegments(t)
	d.deleteMatching(func(key string) bool { return strings.HasSuffix(key, "-marked") })
	if len(d.findMarker()) == 0 {
		t.Fatal("the marker is on no device before the purge")
	}
	d.runCommand("purge", "--bucket", testBucket, "--prefix", "flat/")
	if paths := d.findMarker(); len(paths) > 0 {
		t.Errorf("the marker remains in %v", paths)
	}
	d.verifyContents()
}
