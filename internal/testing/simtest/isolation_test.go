package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

const (
	gridSlideCount  = 6
	gridColumnCount = 120
	gridRowCount    = 60
	gridTileSize    = 2000
	gridNodeCount   = 7
	// Viewports are half of the reads at the peak share, of which a node with one disk gets a quarter.
	gridViewportRate = gridNodeCount * 667 / 2 / 4 / 35
	gridSeekTime     = 8 * time.Millisecond
)

// gridCluster is nodes with one reference disk each, and slides of 30 times their caches.
type gridCluster struct {
	*simcluster.Cluster
	admin     *client.Client
	dialCount int
	// isStopped ends the readers. bulkCount is the tiles that the bulk ones have read.
	isStopped bool
	bulkCount int
}

func getGridKey(slide, column, row int) string {
	return fmt.Sprintf("slide-%d_files/17/%d_%d.jpeg", slide, column, row)
}

func getGridContent(key string) []byte { return bytes.Repeat([]byte(key), gridTileSize)[:gridTileSize] }

func runGridCluster(t *testing.T, repairDelay time.Duration, scenario func(g *gridCluster)) {
	t.Parallel()
	options := simcluster.Options{
		Seed: 1, NodeCount: gridNodeCount, ShardCount: gridNodeCount, IsThrottled: true,
		Settings:  clustermap.Settings{ChunkSize: 512 << 10, RepairDelay: repairDelay},
		Configure: func(config *node.Config) { config.CacheSize, config.PayloadCacheSize = 400<<10, -1 },
	}
	simcluster.Run(t, options, func(c *simcluster.Cluster) {
		g := &gridCluster{Cluster: c, admin: c.Initialize()}
		for slide := range gridSlideCount {
			tiles := make([]client.Tile, gridColumnCount*gridRowCount)
			for index := range tiles {
				key := getGridKey(slide, index%gridColumnCount, index/gridColumnCount)
				tiles[index] = client.Tile{Key: key, Data: getGridContent(key)}
			}
			for _, result := range g.admin.Upload(background, simcluster.Bucket, tiles) {
				c.Require(result.Err)
			}
		}
		scenario(g)
	})
}

func (g *gridCluster) createCredential(accessKey string, class clustermap.ReadClass, rate int64) {
	credential := clustermap.Credential{SecretKey: simcluster.SecretKey, Verbs: []clustermap.Verb{clustermap.VerbRead}, ReadClass: class, ReadRate: rate}
	_, err := g.Administer(control.AdminRequest{Action: control.CreateCredential, AccessKey: accessKey, Credential: credential})
	g.Require(err)
}

func (g *gridCluster) dialAs(accessKey string) *client.Client {
	g.dialCount++
	transport := g.Network.Attach(g.Main, fmt.Sprintf("reader-%d:1", g.dialCount), accessKey)
	connected, err := client.DialTransport(background, g.Main, transport, client.Config{Addresses: g.GetAddresses()})
	g.Require(err)
	return connected
}

func (g *gridCluster) chooseRectangle(width, height int) (keys []string) {
	random := g.World.Rand
	slide, column, row := random.IntN(gridSlideCount), random.IntN(gridColumnCount-width+1), random.IntN(gridRowCount-height+1)
	for index := range width * height {
		keys = append(keys, getGridKey(slide, column+index%width, row+index/width))
	}
	return keys
}

// readKeys returns the number of tiles that were served. The others must have been refused as overload.
func (g *gridCluster) readKeys(reader *client.Client, keys ...string) (servedCount int) {
	for index, result := range reader.GetBatch(background, simcluster.Bucket, keys) {
		if errors.Is(result.Err, client.ErrRefused) {
			continue
		}
		if result.Err != nil || !bytes.Equal(result.Data, getGridContent(keys[index])) {
			g.Fatalf("%s has wrong content, or error %v", keys[index], result.Err)
		}
		servedCount++
	}
	return servedCount
}

// startReaders keeps count requests in flight, from several clients.
func (g *gridCluster) startReaders(accessKey string, count int, chooseKeys func(index int) []string) {
	readers := []*client.Client{g.dialAs(accessKey), g.dialAs(accessKey), g.dialAs(accessKey)}
	for index := range count {
		g.Main.Go(func() {
			for !g.isStopped {
				servedCount := g.readKeys(readers[index%len(readers)], chooseKeys(index)...)
				g.bulkCount += servedCount
			}
		})
	}
}

func (g *gridCluster) startSamplers(accessKey string, count, batchSize int) {
	g.startReaders(accessKey, count, func(int) (keys []string) {
		for range batchSize {
			keys = append(keys, g.chooseRectangle(1, 1)...)
		}
		return keys
	})
}

// startScans reads rows, with 8 single reads in flight for each scan.
func (g *gridCluster) startScans(accessKey string, count int) {
	positions := make([]int, count)
	for index := range positions {
		positions[index] = g.World.Rand.IntN(gridColumnCount * gridRowCount)
	}
	g.startReaders(accessKey, 8*count, func(index int) []string {
		scan := index % count
		positions[scan]++
		return []string{getGridKey(scan%gridSlideCount, positions[scan]%gridColumnCount, positions[scan]/gridColumnCount%gridRowCount)}
	})
}

// measureViewports returns the p99 of Poisson viewports. Every other one is a batch. The single reads of
// the others arrive within 3 ms through all gateways.
func (g *gridCluster) measureViewports(duration time.Duration) time.Duration {
	var latencies []time.Duration
	startedCount, random := 0, g.World.Rand
	for end := g.World.Now() + duration; g.World.Now() < end; startedCount++ {
		g.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / gridViewportRate))
		keys, isBatch := g.chooseRectangle(7, 5), startedCount%2 == 0
		g.Main.Go(func() {
			startedAt := g.World.Now()
			if isBatch && g.readKeys(g.admin, keys...) != len(keys) {
				g.Fatalf("a viewport was refused")
			} else if !isBatch {
				sched.RunParallel(g.Main, len(keys), func(index int) { g.readThroughGateway(keys[index]) })
			}
			latencies = append(latencies, g.World.Now()-startedAt)
		})
	}
	for len(latencies) < startedCount {
		g.Sleep(10 * time.Millisecond)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// readThroughGateway avoids the last machine, which the tests kill.
func (g *gridCluster) readThroughGateway(key string) {
	g.Sleep(time.Duration(g.World.Rand.Int64N(int64(3 * time.Millisecond))))
	var done sched.Event
	g.Machines[g.World.Rand.IntN(gridNodeCount-1)].Node.Client.StartReadFor(simcluster.AccessKey, simcluster.Bucket, key, false, func(result *client.Result) {
		if result.Err != nil || !bytes.Equal(result.Data, getGridContent(key)) {
			g.T.Errorf("%s has wrong content, or error %v", key, result.Err)
		}
		done.Set()
	})
	done.Wait(background, g.Main, sched.Forever)
}

func (g *gridCluster) sumRepairedBytes() (total int64) {
	for _, machine := range g.Machines {
		for _, disk := range machine.GetDisks() {
			total += disk.GetCounters().Written[device.CauseRepair]
		}
	}
	return total
}

// The latencies are in simulated time, so they do not depend on the machine.
func TestViewportsGoAheadOfBulkReads(t *testing.T) {
	t.Parallel()
	const duration = 8 * time.Second
	const same, other = simcluster.AccessKey, "OTHERKEY"
	for name, test := range map[string]struct {
		startLoad func(g *gridCluster)
		// repairDelay, unless 0, is that of a machine that is killed.
		repairDelay time.Duration
		// minSeekPercent is the share of all seeks that the samples must get.
		minSeekPercent int
	}{
		"sampler":             {func(g *gridCluster) { g.startSamplers(same, 128, 1) }, 0, 60},
		"dense sampler":       {func(g *gridCluster) { g.startSamplers(same, 1000, 1) }, 0, 60},
		"batched sampler":     {func(g *gridCluster) { g.startSamplers(same, 8, 64) }, 0, 60},
		"scans and a sampler": {func(g *gridCluster) { g.startScans(same, 12); g.startSamplers(same, 128, 1) }, 0, 0},
		"viewports of another credential": {func(g *gridCluster) {
			g.startReaders(other, 60, func(int) []string { return g.chooseRectangle(7, 5) })
		}, 0, 0},
		"sampler with a node down": {func(g *gridCluster) { g.startSamplers(same, 256, 1) }, time.Hour, 50},
		"sampler during a repair":  {func(g *gridCluster) { g.startSamplers(other, 256, 1) }, 3 * time.Second, 50},
	} {
		t.Run(name, func(t *testing.T) {
			runGridCluster(t, test.repairDelay, func(g *gridCluster) {
				g.createCredential(other, clustermap.ReadClassAuto, 0)
				if test.repairDelay > 0 {
					g.Machines[gridNodeCount-1].Kill()
					g.Sleep(3 * time.Second)
				}
				test.startLoad(g)
				g.Sleep(time.Second)
				g.bulkCount = 0
				startedAt, repairedBytes := g.World.Now(), g.sumRepairedBytes()
				p99 := g.measureViewports(duration)
				g.isStopped, repairedBytes = true, g.sumRepairedBytes()-repairedBytes
				seekPercent := int(100 * time.Duration(g.bulkCount) * gridSeekTime / (g.World.Now() - startedAt) / gridNodeCount)
				t.Logf("viewport p99 %v, %d other tiles (%d%% of the seeks), %d bytes repaired", p99, g.bulkCount, seekPercent, repairedBytes)
				if p99 > 100*time.Millisecond || seekPercent < test.minSeekPercent || g.bulkCount == 0 {
					t.Errorf("expected at most 100 ms, and at least %d%% of the seeks", test.minSeekPercent)
				}
				if isRepairExpected := test.repairDelay > 0 && test.repairDelay < time.Hour; isRepairExpected != (repairedBytes > 0) {
					t.Errorf("expected a repair: %v", isRepairExpected)
				}
			})
		})
	}
}

// measureSamples returns the mean latency of sequential samples.
func (g *gridCluster) measureSamples(accessKey string) time.Duration {
	const sampleCount = 30
	reader, startedAt := g.dialAs(accessKey), g.World.Now()
	for range sampleCount {
		if g.readKeys(reader, g.chooseRectangle(1, 1)...) != 1 {
			g.Fatalf("a sample of %s was refused", accessKey)
		}
	}
	return (g.World.Now() - startedAt) / sampleCount
}

func TestSamplerDelaysNoOtherCredential(t *testing.T) {
	runGridCluster(t, 0, func(g *gridCluster) {
		g.createCredential("FIRSTKEY", clustermap.ReadClassAuto, 0)
		g.createCredential("SECONDKEY", clustermap.ReadClassAuto, 0)
		g.startSamplers("FIRSTKEY", 400, 1)
		g.Sleep(time.Second)
		own, other := g.measureSamples("FIRSTKEY"), g.measureSamples("SECONDKEY")
		if own < 100*time.Millisecond || other > 4*gridSeekTime {
			g.Fatalf("a sample takes %v under the sampler's credential and %v under another, expected a long queue and four seeks", own, other)
		}
	})
}

func TestReadClassOverridesTheShape(t *testing.T) {
	runGridCluster(t, 0, func(g *gridCluster) {
		g.createCredential("BULKKEY", clustermap.ReadClassBulk, 0)
		g.createCredential("INTERACTIVEKEY", clustermap.ReadClassInteractive, 0)
		// With the class auto, the viewports would be ahead of the samples.
		viewer, sampler := g.dialAs("BULKKEY"), g.dialAs("INTERACTIVEKEY")
		viewportCount, sampleCount := 0, 0
		end := g.World.Now() + 3*time.Second
		for index := range 128 {
			g.Main.Go(func() {
				for g.World.Now() < end {
					if index%2 == 0 {
						g.readKeys(viewer, g.chooseRectangle(7, 5)...)
						viewportCount++
					} else {
						g.readKeys(sampler, g.chooseRectangle(1, 1)...)
						sampleCount++
					}
				}
			})
		}
		g.Sleep(3 * time.Second)
		allSeekCount := int(gridNodeCount * 3 * time.Second / gridSeekTime)
		t.Logf("%d samples and %d viewports", sampleCount, viewportCount)
		if 100*sampleCount < 60*allSeekCount || viewportCount == 0 {
			g.Fatalf("expected that the samples get 60%% of %d seeks, and the viewports some", allSeekCount)
		}
	})
}

func TestReadRateHoldsAcrossTheCluster(t *testing.T) {
	const rate, seconds, accessKey = 200, 5, "LIMITEDKEY"
	runGridCluster(t, time.Hour, func(g *gridCluster) {
		g.createCredential(accessKey, clustermap.ReadClassAuto, rate)
		reader := g.dialAs(accessKey)
		servedCount, refusedCount := 0, 0
		for range 5 * rate * seconds {
			g.Sleep(time.Second / (5 * rate))
			g.Main.Go(func() {
				startedAt := g.World.Now()
				if _, _, err := reader.Get(background, simcluster.Bucket, g.chooseRectangle(1, 1)[0]); err == nil {
					servedCount++
				} else if refusedCount++; !errors.Is(err, client.ErrOverloaded) || g.World.Now()-startedAt > 10*time.Millisecond {
					g.T.Errorf("a read failed after %v with %v, expected ErrOverloaded at once", g.World.Now()-startedAt, err)
				}
			})
		}
		// The bucket starts with one second of the rate.
		if servedCount < rate*seconds || servedCount > rate*(seconds+1)+1 {
			g.Fatalf("%d single reads were served and %d refused in %d s at a rate of %d", servedCount, refusedCount, seconds, rate)
		}
		startedAt := g.World.Now()
		for range rate * seconds / 100 {
			if g.readKeys(reader, g.chooseRectangle(10, 10)...) != 100 {
				g.Fatalf("a batch was refused, expected that it waits")
			}
		}
		if elapsed := g.World.Now() - startedAt; elapsed < (seconds-1)*time.Second || elapsed > (seconds+2)*time.Second {
			g.Fatalf("batches of %d tiles in total took %v at a rate of %d", rate*seconds, elapsed, rate)
		}
		// One of the machines has the credential's bucket.
		for _, machine := range g.Machines {
			machine.Kill()
			for range 20 {
				_, _, err := reader.Get(background, simcluster.Bucket, g.chooseRectangle(1, 1)[0])
				g.Require(err)
			}
			machine.Start()
			g.WaitUntilHealthy()
		}
	})
}
