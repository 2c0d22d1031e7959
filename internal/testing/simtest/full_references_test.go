package simtest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
)

// maxFullPercent is the fill level up to which the reserves of compaction and checkpoints are unused.
const maxFullPercent = 98

func (c *fullIndexedCluster) requireFillAtMost(maxPercent int) {
	if fillPercent := clustermap.GetFillPercent(c.Machines[0].Node.Agent.GetMap().Nodes); fillPercent > maxPercent {
		c.Fatalf("the cluster is %d%% full, expected at most %d%%", fillPercent, maxPercent)
	}
}

func (c *fullIndexedCluster) writeUntilFull(write func(index int) error) {
	for acceptedCount := 0; ; acceptedCount++ {
		err := write(acceptedCount)
		if errors.Is(err, client.ErrFull) {
			c.Sleep(10 * time.Second)
			c.requireFillAtMost(maxFullPercent)
			return
		}
		if c.Require(err); acceptedCount%10 == 0 {
			c.Sleep(time.Second)
			c.requireFillAtMost(maxFullPercent)
		}
	}
}

func TestFullClusterTakesMarkersOnlyOutsideItsReserve(t *testing.T) {
	runIndexedCluster(t, 0, func(c *fullIndexedCluster) {
		c.fillDisks()
		for slide := range c.slideCount {
			c.Require(getError(c.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: fmt.Sprintf("slide-%d/%s", slide, tile.CompletionMarker)})))
		}
		c.writeUntilFull(func(index int) error {
			marker := client.Tile{Key: fmt.Sprintf("empty-%d/%s", index, tile.CompletionMarker), Attributes: c.makeRandomMetadata(2000)}
			return getError(c.observer.client.Put(background, simcluster.Bucket, marker))
		})
		c.deleteMostTiles()
		c.requirePuts()
	})
}

func TestFullClusterCompletesAnUploadButRefusesNewOnes(t *testing.T) {
	runIndexedCluster(t, 0, func(c *fullIndexedCluster) {
		content := c.newObjectContent(1 << 20)
		id, parts, err := uploadParts(background, c.observer.client, "scan", content)
		c.Require(err)
		c.fillDisks()
		c.Sleep(5 * time.Second)
		c.writeUntilFull(func(index int) error {
			return getError(c.observer.client.CreateUpload(background, simcluster.Bucket, fmt.Sprint("scan-", index), c.makeRandomMetadata(1500)))
		})
		c.requireFillAtMost(chunkstore.FullPercent + 1)
		c.Require(getError(c.observer.client.CompleteUpload(background, simcluster.Bucket, "scan", id, parts, client.Attributes{}, client.Condition{})))
		c.requireObject("scan", content)
	})
}

// deleteAndRestoreSlides fills the disks, deletes most tiles, and restores one slide after another until a restore is refused.
func (c *fullIndexedCluster) deleteAndRestoreSlides() (restoredCount int, err error) {
	c.setMixUndeletePeriod(time.Hour)
	c.fillDisks()
	c.Sleep(5 * time.Second)
	asOf := c.observer.process.WallTime()
	c.Sleep(time.Second)
	c.deleteKeysPaced(slices.Sorted(slices.Values(c.keys[:len(c.keys)*9/10])), 30*time.Second)
	for slide := 0; slide < c.slideCount && err == nil; slide++ {
		var counts client.RestoreCounts
		counts, err = c.observer.client.Restore(background, simcluster.Bucket, client.Selection{Prefix: fmt.Sprint("slide-", slide)}, asOf)
		restoredCount += counts.RestoredCount
		c.Sleep(2 * time.Second)
	}
	return restoredCount, err
}

func TestFullClusterRestoresOrdinaryTiles(t *testing.T) {
	runIndexedCluster(t, 0, func(c *fullIndexedCluster) {
		if restoredCount, err := c.deleteAndRestoreSlides(); err != nil || restoredCount != len(c.keys)*9/10 {
			c.Fatalf("%d tiles were restored, with error %v; expected %d", restoredCount, err, len(c.keys)*9/10)
		}
	})
}

func TestRestoreOfLargeRecordsLeavesTheReserveOfAFullCluster(t *testing.T) {
	runIndexedCluster(t, 2000, func(c *fullIndexedCluster) {
		if _, err := c.deleteAndRestoreSlides(); err != nil && !errors.Is(err, client.ErrFull) {
			c.Require(err)
		}
		c.Sleep(10 * time.Second)
		c.requireFillAtMost(maxFullPercent)
	})
}
