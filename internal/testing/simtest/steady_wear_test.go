package simtest

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

const amplificationFailurePattern = `amplification is [\d.]+x, expected at most 2.0x`

// steadyMix is a load whose rounds each write one slide and expire the oldest.
type steadyMix struct {
	slideCount, tileCount, tileSize, metadataSize int
	// rescanInterval, unless 0, is the number of rounds between two overwrites of a slide.
	rescanInterval int
	// labelSize, unless 0, gives each live tile new metadata of that size in each round.
	labelSize      int
	undeletePeriod time.Duration
	roundTime      time.Duration
	// deleteRoundCount, unless 0, is the number of rounds in which a slide is deleted by its keys.
	deleteRoundCount int
	isSplit          bool
	// largeFileSize, unless 0, adds one large object to each slide.
	largeFileSize int
	// allowsBursts checks the amplification of all time instead of each turnover's, if the records are large.
	allowsBursts bool
}

// getMaxAmplification returns 2.0, or for a random mix the cost of one copy of each tile and its metadata at 3+2 if that is more.
func (m steadyMix) getMaxAmplification() float64 {
	if !m.allowsBursts {
		return 2
	}
	return max(2, 5.0/3*(1+float64(m.metadataSize)*3/4/float64(m.tileSize)))
}

func (r *trial) makeRandomMetadata(size int) client.Attributes {
	if size == 0 {
		return client.Attributes{}
	}
	value := make([]byte, size*3/4)
	for index := range value {
		value[index] = byte(r.random.Int())
	}
	return client.Attributes{Metadata: map[string]string{"label": base64.StdEncoding.EncodeToString(value)}}
}

func getMixKey(slide, index int) string { return fmt.Sprintf("slide-%d/%d", slide, index) }

// putMixSlide returns the keys that were stored.
func (r *trial) putMixSlide(mix steadyMix, slide int) (keys []string) {
	tiles := make([]client.Tile, mix.tileCount)
	for index := range tiles {
		tiles[index] = client.Tile{Key: getMixKey(slide, index), Data: make([]byte, mix.tileSize), Attributes: r.makeRandomMetadata(mix.metadataSize)}
	}
	for index, result := range r.observer.client.PutBatch(background, simcluster.Bucket, tiles) {
		if result.Err == nil {
			keys = append(keys, tiles[index].Key)
		}
	}
	return keys
}

func (r *trial) runMixRound(mix steadyMix, round int) {
	endAt := r.World.Now() + mix.roundTime
	putSlide := func(slide int) {
		if storedCount := len(r.putMixSlide(mix, slide)); storedCount < mix.tileCount {
			r.Fatalf("%d of %d tiles were stored", storedCount, mix.tileCount)
		}
		if mix.largeFileSize > 0 {
			source := newObject(getMixKey(slide, mix.tileCount), r.newObjectContent(mix.largeFileSize))
			r.Require(getError(r.observer.client.PutObject(background, simcluster.Bucket, source)))
		}
	}
	putSlide(round)
	if mix.rescanInterval > 0 && round%mix.rescanInterval == 0 && round >= mix.slideCount/2 {
		putSlide(round - mix.slideCount/2)
	}
	if round >= mix.slideCount && mix.deleteRoundCount == 0 {
		r.deleteSlideDirectory(fmt.Sprint("slide-", round-mix.slideCount))
	}
	var keys []string
	for step := 0; step < mix.deleteRoundCount && step <= round-mix.slideCount; step++ {
		for index := step; index < mix.tileCount; index += mix.deleteRoundCount {
			keys = append(keys, getMixKey(round-mix.slideCount-step, index))
		}
	}
	r.deleteKeyBatch(keys)
	for slide := max(round-mix.slideCount+1, 0); slide < round && mix.labelSize > 0; slide++ {
		for index := range mix.tileCount {
			r.Require(getError(r.observer.client.SetAttributes(background, simcluster.Bucket, getMixKey(slide, index), r.makeRandomMetadata(mix.labelSize), client.Condition{})))
		}
	}
	r.Sleep(max(endAt-r.World.Now(), 0))
}

func (r *trial) setMixUndeletePeriod(period time.Duration) {
	r.Require(r.observer.client.SetBucketSettings(background, simcluster.Bucket, client.BucketSettings{UndeletePeriod: &period}))
}

// checkSteadyMix requires at most 2.0x in each turnover after the first, and few dead bytes once the load has stopped.
func checkSteadyMix(t *testing.T, seed uint64, mix steadyMix) {
	const reclaimTime, turnoverCount = 40 * time.Second, 3
	settings := clustermap.Settings{ReclaimTime: reclaimTime, SlideIndexDelay: time.Second, ChunkSize: 128 << 10}
	options := simcluster.Options{Seed: seed, NodeCount: 5, ShardCount: 1, Settings: settings}
	if mix.isSplit {
		options.Configure = func(config *node.Config) { config.SplitTileCount = int64(mix.slideCount*mix.tileCount) * 3 / 4 }
	}
	runTrial(t, options, func(r *trial) {
		t.Logf("%+v", mix)
		if mix.undeletePeriod > 0 {
			r.setMixUndeletePeriod(mix.undeletePeriod)
		}
		// A checkpoint of large records exceeds the budget of any one turnover, so only that of all time can hold.
		retainedLabelCount := int(mix.undeletePeriod / mix.roundTime)
		hasLargeRecords := max(mix.metadataSize, mix.labelSize*(1+retainedLabelCount))+30 > mix.tileSize/8
		before := r.GetStatus()
		for turnover := range turnoverCount {
			if !hasLargeRecords || !mix.allowsBursts {
				before = r.GetStatus()
			}
			for round := range mix.slideCount {
				r.runMixRound(mix, turnover*mix.slideCount+round)
			}
			if turnover > 0 {
				r.requireAmplification(before, mix.getMaxAmplification())
			}
		}
		r.Sleep(mix.undeletePeriod + reclaimTime)
		// The frees wait for the checkpoints of large records, but only until their deadline.
		if current := r.GetStatus(); hasLargeRecords && current.DeadBytes <= current.LiveBytes {
			r.Sleep(checkpoint.MaxDelay)
		}
		// The last slides are partly deleted, and their compaction needs the write budget.
		current := r.GetStatus()
		maxDeadBytes := current.LiveBytes / 6
		if hasLargeRecords && current.CompactionBudgetBytes <= 0 {
			maxDeadBytes = current.LiveBytes / 2
		}
		if current.DeadBytes > maxDeadBytes {
			r.Fatalf("%d bytes are dead beside %d live bytes, after a load of %.2fx", current.DeadBytes, current.LiveBytes, current.CapacityAmplification)
		}
	})
}

func TestRelabeledSlidesStayWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	checkSteadyMix(t, 0, steadyMix{slideCount: 12, tileCount: 40, tileSize: 24_000, labelSize: 380, roundTime: 5 * time.Second})
}

func TestSlidesWithALargeFileStayWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	checkSteadyMix(t, 0, steadyMix{slideCount: 10, tileCount: 50, tileSize: 6000, largeFileSize: 1_100_000, rescanInterval: 2, roundTime: 4 * time.Second})
}

func TestRescansWithLargeMetadataStayWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	// One copy of each tile and its metadata is 2.083x.
	knownbug.ExpectFailure(t, `amplification is 2\.0[0-8]\d*x, expected at most 2.0x`, func(t *testing.T) {
		checkSteadyMix(t, 0, steadyMix{slideCount: 12, tileCount: 200, tileSize: 6000, metadataSize: 2000, rescanInterval: 4, roundTime: 3 * time.Second})
	})
}

func TestRandomSteadyMixesStayWithinTheAmplificationLimit(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, 3, func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		mix := steadyMix{
			slideCount: 10, tileSize: choose(random, 300, 1000, 6000, 24_000), metadataSize: choose(random, 0, 0, 100, 2000),
			rescanInterval: choose(random, 0, 2, 4), undeletePeriod: choose(random, 0, 8*time.Second), roundTime: 4 * time.Second,
			deleteRoundCount: choose(random, 0, 1, 4), isSplit: random.IntN(3) == 0, allowsBursts: true,
		}
		if mix.tileCount = min(1_200_000/mix.tileSize, 1500); mix.tileCount <= 50 {
			mix.labelSize = choose(random, 0, 380, 2000)
		}
		checkSteadyMix(t, seed, mix)
	})
}

// The child has written nothing, so its checkpoints are paid by the tiles that it has inherited.
func TestChildOfASplitReclaimsAfterALargeDelete(t *testing.T) {
	t.Parallel()
	const reclaimTime, slideCount, tileCount, tileSize = 20 * time.Second, 12, 1000, 4000
	options := simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: clustermap.Settings{ReclaimTime: reclaimTime, ChunkSize: 128 << 10}}
	options.Configure = func(config *node.Config) { config.SplitTileCount = slideCount*tileCount - tileCount/2 }
	runTrial(t, options, func(r *trial) {
		var keys []string
		for slide := range slideCount {
			putTilesNamed(r.Cluster, r.observer.client, tileCount, tileSize, func(int) string {
				keys = append(keys, fmt.Sprintf("slide-%d/%s", slide, getRandomName(len(keys), 100)))
				return keys[len(keys)-1]
			})
		}
		r.WaitForStatus("a split", time.Minute, func(current *status.Status) bool { return current.ShardCount > 1 })
		r.Sleep(reclaimTime)
		r.random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
		r.deleteKeysPaced(keys[:len(keys)*94/100], 15*time.Second)
		r.WaitForStatus("the reclaim of the deleted tiles", reclaimTime, func(current *status.Status) bool {
			return current.DeadBytes <= int64(len(keys)*tileSize/20)
		})
	})
}

func (r *trial) deleteKeyBatch(keys []string) {
	for _, result := range r.observer.client.DeleteBatch(background, simcluster.Bucket, keys) {
		r.Require(result.Err)
	}
}

func (r *trial) deleteKeysPaced(keys []string, duration time.Duration) {
	const batchCount = 30
	for batch := range batchCount {
		r.deleteKeyBatch(keys[batch*len(keys)/batchCount : (batch+1)*len(keys)/batchCount])
		r.Sleep(duration / batchCount)
	}
}
