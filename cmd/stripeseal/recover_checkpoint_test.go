package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// change is one request for a key. content is nil for a delete, and acknowledgedAt zero for an unknown outcome.
type change struct {
	content        []byte
	acknowledgedAt time.Time
}

// historyCluster is a cluster and the record of all changes that were sent to it.
type historyCluster struct {
	*localcluster.Cluster
	t         *testing.T
	directory string
	client    *client.Client
	mutex     sync.Mutex
	changes   map[string][]change
}

func (c *historyCluster) recordChange(key string, content []byte, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	recorded := change{content: content}
	if err == nil {
		recorded.acknowledgedAt = time.Now()
	}
	c.changes[key] = append(c.changes[key], recorded)
}

// writeSlide puts 200 tiles, and then deletes two thirds of the previous slide's, which causes compaction.
func (c *historyCluster) writeSlide(number int) (err error) {
	var tiles []client.Tile
	for index := range 200 {
		key := fmt.Sprintf("slide-%d/%d", number, index)
		tiles = append(tiles, client.Tile{Key: key, Data: bytes.Repeat([]byte(key), 400), Attributes: client.Attributes{ContentType: "image/" + strconv.Itoa(index)}})
	}
	for index, result := range c.client.PutBatch(c.t.Context(), "slides", tiles) {
		c.recordChange(tiles[index].Key, tiles[index].Data, result.Err)
		err = errors.Join(err, result.Err)
	}
	for index := 0; index < 200 && number > 0 && err == nil; index++ {
		if key := fmt.Sprintf("slide-%d/%d", number-1, index); index%3 != 0 {
			err = c.client.Delete(c.t.Context(), "slides", key)
			c.recordChange(key, nil, err)
		}
	}
	return err
}

func (c *historyCluster) dial() {
	var err error
	c.client, err = client.Dial(c.t.Context(), c.GetClientConfig())
	requireNoError(c.t, err)
	c.t.Cleanup(func() { c.client.Close() })
}

// verifyHistory requires of each key its state at intactUntil or a later one, or an error if it is listed as
// unreadable. It returns the number of readable tiles, and the size of the unreadable ones that no later change explains.
func (c *historyCluster) verifyHistory(intactUntil time.Time) (readableCount int, lostBytes int64) {
	t := c.t
	unreadable := requireSuccess(t, "unreadable", "--dir", c.directory, "--tiles")
	page, err := c.client.List(t.Context(), "slides", client.ListOptions{Prefix: "slide-", Limit: 1 << 20})
	requireNoError(t, err)
	contentTypes := map[string]string{}
	for _, info := range page.Tiles {
		contentTypes[info.Key] = info.Attributes.ContentType
	}
	keys := slices.Sorted(maps.Keys(c.changes))
	for index, result := range c.client.GetBatch(t.Context(), "slides", keys) {
		key := keys[index]
		allowed := slices.Concat([]change{{}}, c.changes[key])
		for position, sent := range slices.Backward(allowed) {
			if !sent.acknowledgedAt.IsZero() && sent.acknowledgedAt.Before(intactUntil) {
				allowed = allowed[position:]
				break
			}
		}
		_, isListed := contentTypes[key]
		isNotFound := errors.Is(result.Err, client.ErrNotFound)
		switch isUnreadable := result.Err != nil && !isNotFound; {
		case isUnreadable != strings.Contains(unreadable, strconv.Quote(key)) || isListed == isNotFound:
			t.Fatalf("tile %s gave error %v, which contradicts a listing", key, result.Err)
		case isUnreadable && len(allowed) == 1 && allowed[0].content != nil:
			lostBytes += int64(len(allowed[0].content))
		case isUnreadable && len(allowed) > 1:
		case isUnreadable || !slices.ContainsFunc(allowed, func(sent change) bool { return bytes.Equal(sent.content, result.Data) }):
			t.Fatalf("tile %s has %d bytes and error %v, which no change since %v explains", key, len(result.Data), result.Err, intactUntil)
		case !isNotFound && result.Info.Attributes.ContentType != "image/"+key[strings.IndexByte(key, '/')+1:]:
			t.Fatalf("tile %s has the content type %q", key, result.Info.Attributes.ContentType)
		case !isNotFound:
			readableCount++
		}
	}
	return readableCount, lostBytes
}

func TestRecoverFromCheckpoints(t *testing.T) {
	for name, lostCount := range map[string]int{"five SSDs": 5, "every SSD": 7} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testRecoveryFromCheckpoints(t, lostCount)
		})
	}
}

// testRecoveryFromCheckpoints kills the first lostCount of 7 nodes while they seal, compact, split and write
// checkpoints, and erases their SSDs. The first five are the members of shard 1.
func testRecoveryFromCheckpoints(t *testing.T, lostCount int) {
	c := &historyCluster{t: t, directory: t.TempDir(), changes: map[string][]change{}}
	c.Cluster = clustertest.Start(t, localcluster.Options{
		Directory: c.directory, CapacityDirectory: t.TempDir(), NodeCount: 7, ShardCount: 1, ChunkSize: 64 << 10, IsVolatile: true, SplitTileCount: 1000, ReclaimTime: 2 * time.Second,
	})
	c.dial()
	requireNoError(t, c.client.CreateBucket(t.Context(), "slides"))
	object := bytes.Repeat([]byte("a large object. "), 1<<19)
	_, err := c.client.PutObject(t.Context(), "slides", client.Object{Key: "scan.tiff", Content: bytes.NewReader(object)})
	requireNoError(t, err)
	for number := range 16 {
		requireNoError(t, c.writeSlide(number))
	}
	var before *status.Status
	waitUntil(t, "splits, compaction and current checkpoints", func() bool {
		time.Sleep(time.Second)
		before = clustertest.WaitForHealth(t, c.Cluster, status.HealthOK, time.Minute)
		return before.ShardCount > 1 && before.CapacityBytesWritten["compaction"] > 0 && before.CheckpointLagSeconds == 0
	})

	intactUntil := time.Now()
	var writer sync.WaitGroup
	writer.Go(func() {
		for number := 16; c.writeSlide(number) == nil; number++ {
			time.Sleep(200 * time.Millisecond)
		}
	})
	waitUntil(t, "another checkpoint", func() bool {
		current, err := c.GetStatus(t.Context())
		return err == nil && current.CapacityBytesWritten["checkpoint"] > before.CapacityBytesWritten["checkpoint"]
	})
	for index := range lostCount {
		requireNoError(t, c.KillNode(index))
	}
	c.client.Close()
	writer.Wait()
	for _, member := range c.Nodes[:lostCount] {
		requireNoError(t, os.RemoveAll(member.Directory))
	}

	requireSubstring(t, requireSuccess(t, "recover", "--dir", c.directory), "Nothing has been changed")
	output := requireSuccess(t, "recover", "--dir", c.directory, "--yes")
	requireSubstring(t, output, "it continues from its checkpoint")
	if strings.Contains(output, "since its creation") {
		t.Fatalf("a shard has started empty:\n%s", output)
	}
	// A shard without a time continues from a replica that has run throughout.
	for _, match := range regexp.MustCompile(`shard \d+: changes may be lost since (\d[^;\n]+)`).FindAllStringSubmatch(output, -1) {
		printed, err := time.Parse(time.RFC3339, match[1])
		requireNoError(t, err)
		if printed.Before(intactUntil) {
			intactUntil = printed
		}
	}
	c.dial()
	readableCount, lostBytes := c.verifyHistory(intactUntil)
	// Each shard stages less than two stripes.
	if maxStagedBytes := int64(strings.Count(output, "changes may be lost since")) * 2 * 3 * 64 << 10; readableCount < 500 || lostBytes > maxStagedBytes {
		t.Fatalf("%d tiles are readable and %d bytes lost, expected most of 1,200 and at most %d", readableCount, lostBytes, maxStagedBytes)
	}
	reader, _, err := c.client.OpenObject(t.Context(), "slides", "scan.tiff")
	requireNoError(t, err)
	if content, err := io.ReadAll(reader); err != nil || !bytes.Equal(content, object) {
		t.Fatalf("the large object has %d bytes and error %v, expected the %d written ones", len(content), err, len(object))
	}
}
