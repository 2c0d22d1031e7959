package stripe

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/testing/sim"
)

const (
	workloadNodeCount = 12
	diskCount         = 4
	slideColumnCount  = 200
	slideRowCount     = 150
	// Each node serves slideCount slides of 180 MB through a cache of workloadCacheSize.
	slideCount        = 40
	workloadCacheSize = 256 << 20
	workloadDuration  = 8 * time.Second
)

var zeroBytes = make([]byte, 2<<20)

// diskModel is a chunkstore.Client whose chunks are all zeros, on FIFO disks that take 8 ms for
// a seek and transfer 180 MB/s.
type diskModel struct {
	chunkstore.Client
	scheduler            sched.Scheduler
	busyUntil            [workloadNodeCount][diskCount]time.Duration
	seekCount, readBytes int
}

func (d *diskModel) FindMissing(string, []chunkstore.ChunkID) ([]int, uint64, error) {
	return nil, 0, nil
}

func (d *diskModel) Read(address string, extent chunkstore.Extent, _ chunkstore.Priority, _ device.Cause) ([]byte, error) {
	node, _ := strconv.Atoi(address)
	start := extent.Offset + chunkstore.HeaderSize
	size := device.RoundUp(start+extent.Length) - start/device.BlockSize*device.BlockSize
	d.seekCount++
	d.readBytes += size
	now, busyUntil := d.scheduler.Now(), &d.busyUntil[node][(extent.Chunk.Segment.Sequence+uint64(extent.Chunk.Position))%diskCount]
	*busyUntil = max(*busyUntil, now) + 8*time.Millisecond + time.Duration(size)*time.Second/180e6
	sched.Sleep(d.scheduler, *busyUntil-now)
	return zeroBytes[:extent.Length], nil
}

// slideModel is one packed slide, which stands for all slides.
type slideModel struct {
	layouts []*segment.Layout
	// reads is indexed by row*slideColumnCount+column. The ID of each Layout is its index in layouts.
	reads []TileRead
	// keyOrder has the indexes of reads.
	keyOrder []int
}

func newSlideModel(t *testing.T, chunkSize int, isKeyOrderArrival bool) *slideModel {
	random := rand.New(rand.NewPCG(1, 1))
	model := &slideModel{reads: make([]TileRead, slideColumnCount*slideRowCount)}
	indexes := map[tile.RoutingKey]int{}
	var tiles []segment.Tile
	for index := range model.reads {
		key := tile.NewRoutingKey("bucket", fmt.Sprintf("slide_files/17/%d_%d.jpeg", index%slideColumnCount, index/slideColumnCount))
		size := 200 + random.IntN(11600)
		tiles, indexes[key] = append(tiles, segment.Tile{Key: key, Size: size, Data: zeroBytes[:size]}), index
	}
	sorted := slices.SortedFunc(slices.Values(tiles), func(a, b segment.Tile) int { return cmp.Compare(a.Key, b.Key) })
	for _, entry := range sorted {
		model.keyOrder = append(model.keyOrder, indexes[entry.Key])
	}
	if isKeyOrderArrival {
		tiles = sorted
	}
	for geometry := (segment.Geometry{DataCount: 8, ParityCount: 2}); len(tiles) > 0; {
		stripe := (segment.Limits{Geometry: geometry, MaxChunkSize: chunkSize}).PackStripe([][]segment.Tile{tiles})
		if stripe == nil {
			stripe = slices.Clone(tiles)
		}
		layout, err := segment.NewLayout(chunkstore.SegmentID{WriteID: chunkstore.WriteID{Sequence: uint64(len(model.layouts))}}, geometry, stripe)
		if err != nil {
			t.Fatal(err)
		}
		model.layouts = append(model.layouts, layout)
		for _, entry := range stripe {
			model.reads[indexes[entry.Key]] = TileRead{Key: entry.Key, Layout: layout, Offset: entry.Offset, Size: entry.Size, Checksum: wire.Checksum(entry.Data)}
		}
		tiles = slices.DeleteFunc(tiles, func(entry segment.Tile) bool { return model.reads[indexes[entry.Key]].Layout != nil })
	}
	return model
}

// workload has the reads per second of each kind of client, for each node.
type workload struct {
	viewportRate, scanRate, sampleRate int
	// A client sends batchSize tiles in a request, with up to connectionCount requests at a time.
	batchSize, connectionCount int
	isKeyOrderScan             bool
	downNodeCount              int
	// cacheSize replaces workloadCacheSize.
	cacheSize int64
}

type workloadResult struct {
	viewportP99                 time.Duration
	seeksPerTile, amplification float64
}

type workloadRun struct {
	workload
	t         *testing.T
	model     *slideModel
	scheduler sched.Scheduler
	random    *rand.Rand
	// layouts is indexed by slide and then as model.layouts.
	layouts                [][]*segment.Layout
	tileCount, servedBytes int
	viewportLatencies      []time.Duration
}

func (r *workloadRun) placeSlides(count int) {
	for slide := range count {
		var layouts []*segment.Layout
		for _, template := range r.model.layouts {
			layout := new(*template)
			layout.ID.Shard, layout.Chunks = clustermap.ShardID(slide), nil
			for _, node := range r.random.Perm(workloadNodeCount)[:layout.GetWidth()] {
				layout.Chunks = append(layout.Chunks, segment.Chunk{Node: clustermap.NodeID(node + 1)})
			}
			layouts = append(layouts, layout)
		}
		r.layouts = append(r.layouts, layouts)
	}
}

func (r *workloadRun) readTiles(store Store, slide int, indexes []int) {
	batches := slices.Collect(slices.Chunk(indexes, r.batchSize))
	sched.RunLimited(r.scheduler, len(batches), r.connectionCount, func(batch int) {
		var reads []TileRead
		for _, index := range batches[batch] {
			read := r.model.reads[index]
			read.Key = tile.RoutingKey(strconv.Itoa(slide)) + read.Key
			read.Layout = r.layouts[slide][read.Layout.ID.Sequence]
			reads = append(reads, read)
		}
		readForClient(store, Reader{}, reads)
		for _, read := range reads {
			if read.Err != nil {
				r.t.Fatal(read.Err)
			}
			r.tileCount++
			r.servedBytes += read.Size
		}
	})
}

// readViewport reads 7x5 tiles from the center outward.
func (r *workloadRun) readViewport(store Store, slide int) {
	center := (2+r.random.IntN(slideRowCount-4))*slideColumnCount + 3 + r.random.IntN(slideColumnCount-6)
	var indexes []int
	for distance := range 14 {
		for cell := range 35 {
			if column, row := cell%7-3, cell/7-2; column*column+row*row == distance {
				indexes = append(indexes, center+row*slideColumnCount+column)
			}
		}
	}
	startedAt := r.scheduler.Now()
	r.readTiles(store, slide, indexes)
	r.viewportLatencies = append(r.viewportLatencies, r.scheduler.Now()-startedAt)
}

// startArrivals starts request at Poisson arrival times, whether or not earlier ones have ended.
func (r *workloadRun) startArrivals(requestsPerSecond float64, request func()) {
	r.scheduler.Go(func() {
		for requestsPerSecond > 0 {
			sched.Sleep(r.scheduler, time.Duration(r.random.ExpFloat64()/requestsPerSecond*float64(time.Second)))
			r.scheduler.Go(request)
		}
	})
}

func (r *workloadRun) startClients(store Store, firstSlide int) {
	chooseSlide := func() int { return firstSlide + r.random.IntN(slideCount) }
	r.startArrivals(float64(r.viewportRate)/35, func() { r.readViewport(store, chooseSlide()) })
	r.startArrivals(float64(r.sampleRate), func() { r.readTiles(store, chooseSlide(), []int{r.random.IntN(len(r.model.reads))}) })
	scanOffset := 0
	r.startArrivals(float64(r.scanRate)/35, func() {
		indexes := make([]int, 35)
		for index := range indexes {
			if indexes[index] = scanOffset + index; r.isKeyOrderScan {
				indexes[index] = r.model.keyOrder[scanOffset+index]
			}
		}
		scanOffset += len(indexes)
		r.readTiles(store, firstSlide, indexes)
	})
}

// runWorkload measures the second half of workloadDuration.
func runWorkload(t *testing.T, model *slideModel, load workload) (result workloadResult) {
	world := sim.NewWorld(1)
	err := world.Run(time.Minute, func(process *sim.Process) {
		run := &workloadRun{workload: load, t: t, model: model, scheduler: process, random: world.Rand}
		run.placeSlides(workloadNodeCount * slideCount)
		disks, cluster := &diskModel{scheduler: process}, newFakeCluster(process, workloadNodeCount, 0)
		for node := range workloadNodeCount {
			if node < load.downNodeCount {
				cluster.clusterMap.Nodes[node].State = clustermap.NodeDown
			}
			run.startClients(New(Config{Scheduler: process, Maps: cluster, Chunks: disks, CacheSize: cmp.Or(load.cacheSize, workloadCacheSize)}), node*slideCount)
		}
		sched.Sleep(process, workloadDuration/2)
		run.tileCount, run.servedBytes, run.viewportLatencies, disks.seekCount, disks.readBytes = 0, 0, nil, 0, 0
		sched.Sleep(process, workloadDuration/2)
		result.seeksPerTile = float64(disks.seekCount) / float64(run.tileCount)
		result.amplification = float64(disks.readBytes) / float64(run.servedBytes)
		if slices.Sort(run.viewportLatencies); len(run.viewportLatencies) > 0 {
			result.viewportP99 = run.viewportLatencies[len(run.viewportLatencies)*99/100]
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// The latencies are in simulated time, so they do not depend on the machine.
func TestReadAheadOnHardDisks(t *testing.T) {
	for _, arrival := range []string{"row-major", "key-order"} {
		model := newSlideModel(t, 2<<20, arrival == "key-order")
		for _, test := range []struct {
			name string
			workload
			maxSeeksPerTile, maxAmplification float64
		}{
			{"batched viewports", workload{viewportRate: 1334, batchSize: 35, connectionCount: 1}, 0.11, 1.8},
			{"viewports on 6 connections", workload{viewportRate: 1334, batchSize: 1, connectionCount: 6}, 0.15, 4},
			{"viewports on 35 connections", workload{viewportRate: 1334, batchSize: 1, connectionCount: 35}, 0.15, 2.2},
			{"row-major scan", workload{scanRate: 1334, batchSize: 1, connectionCount: 6}, 0.03, 1.3},
			{"key-order scan", workload{scanRate: 1334, batchSize: 1, connectionCount: 6, isKeyOrderScan: true}, 0.05, 1.6},
			{"batched scan", workload{scanRate: 1334, batchSize: 35, connectionCount: 1}, 0.03, 1.3},
			{"random samples", workload{sampleRate: 200, batchSize: 1, connectionCount: 1}, 1.01, 1.9},
			{"mixture", workload{viewportRate: 800, scanRate: 434, sampleRate: 100, batchSize: 1, connectionCount: 6}, 0.2, 4},
			{"mixture with many samples", workload{viewportRate: 300, sampleRate: 200, batchSize: 1, connectionCount: 6}, 0.6, 4},
			{"batched viewports, one node down", workload{viewportRate: 1334, batchSize: 35, connectionCount: 1, downNodeCount: 1}, 0.18, 4},
		} {
			t.Run(arrival+" arrival, "+test.name, func(t *testing.T) {
				t.Parallel()
				result := runWorkload(t, model, test.workload)
				t.Logf("viewport p99 %d ms, %.3f seeks per tile, %.2fx bytes", result.viewportP99.Milliseconds(), result.seeksPerTile, result.amplification)
				if result.viewportP99 > 200*time.Millisecond || result.seeksPerTile > test.maxSeeksPerTile || result.amplification > test.maxAmplification {
					t.Errorf("expected at most 200 ms, %v seeks per tile and %vx bytes", test.maxSeeksPerTile, test.maxAmplification)
				}
			})
		}
	}
}

// A band of the slide is 4.8 MB, and the viewports add 4 MB while the scan passes over it.
func TestScanKeepsItsBandInASmallCache(t *testing.T) {
	load := workload{viewportRate: 700, scanRate: 1334, batchSize: 1, connectionCount: 35, cacheSize: 7 << 20}
	if result := runWorkload(t, newSlideModel(t, 2<<20, false), load); result.amplification > 1.4 {
		t.Errorf("%.2f bytes were read for each byte served, expected at most 1.4", result.amplification)
	}
}

// Popular tiles are scattered over two slides, which are twice the size of the cache.
func TestPopularTilesStayCachedWithoutTheirNeighbors(t *testing.T) {
	const popularSlideCount, batchSize, roundCount = 2, 11, 20000
	world, model := sim.NewWorld(1), newSlideModel(t, 2<<20, false)
	err := world.Run(time.Hour, func(process *sim.Process) {
		run := &workloadRun{workload: workload{batchSize: batchSize, connectionCount: 1}, t: t, model: model, scheduler: process, random: world.Rand}
		run.placeSlides(popularSlideCount)
		disks := &diskModel{scheduler: process}
		store := New(Config{Scheduler: process, Maps: newFakeCluster(process, workloadNodeCount, 0), Chunks: disks, CacheSize: 192 << 20})
		byRank, indexes := world.Rand.Perm(len(model.reads)), make([]int, batchSize)
		for round := range 2 * roundCount {
			if round == roundCount {
				run.tileCount, disks.seekCount = 0, 0
				run.servedBytes, disks.readBytes = 0, 0
			}
			for index := range indexes {
				indexes[index] = byRank[int(math.Pow(float64(len(byRank)), world.Rand.Float64()))-1]
			}
			run.readTiles(store, round%popularSlideCount, indexes)
		}
		seeksPerTile, amplification := float64(disks.seekCount)/float64(run.tileCount), float64(disks.readBytes)/float64(run.servedBytes)
		t.Logf("%.3f seeks per tile, %.2fx bytes", seeksPerTile, amplification)
		if seeksPerTile > 0.11 || amplification > 0.25 {
			t.Error("expected at most 0.11 seeks per tile and 0.25x bytes")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
