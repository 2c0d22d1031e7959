package stripe

import (
	"context"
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
	"stripeseal/internal/tools/bench/dataset"
	"stripeseal/internal/transport/rpc"
)

// This file models the reads of one "bench peak" client on separate machines: viewers and scans send single GETs
// through several gateways, each slide has its own leader, and the chunks are on hard disks behind a network.

const (
	fleetSlideCount     = 11
	fleetSlideTileCount = 30000
	fleetGatewayCount   = 10
	fleetViewerCount    = 64
	fleetScanCount      = 4
	// fleetTileRate is the tiles per second of the viewers, and also of the scans.
	fleetTileRate  = 1667
	fleetCacheSize = 21 << 19
	fleetRoundTrip = 3 * time.Millisecond
	// fleetWarmUpTime precedes the faults and the measurement.
	fleetWarmUpTime   = 3 * time.Second
	fleetMeasuredTime = 10 * time.Second
)

// fleetConditions is the cluster of one run.
type fleetConditions struct {
	nodeCount int
	// meanJitter is the mean of the exponential delays of a gateway, of each request, and of each chunk read.
	meanJitter time.Duration
	// getDelay returns the time for which the node at index holds a request that arrives at now. It may be nil.
	getDelay func(index int, now time.Duration) time.Duration
	// The first nodes are demoted as slow, or are stopped although the map has them up.
	demotedCount, stoppedCount int
	// slowDiskCount nodes have one disk that takes slowSeekTime for each read.
	slowDiskCount int
	// slowSeekTime is also the time of all other disks if isEveryDiskSlow.
	slowSeekTime    time.Duration
	isEveryDiskSlow bool
}

type fleetResult struct {
	viewportP50, viewportP99, longestRead time.Duration
	// messagesPerTile counts the requests and one-way messages of the leaders.
	messagesPerTile, seeksPerTile, amplification float64
	failedCount                                  int
}

func (r fleetResult) String() string {
	return fmt.Sprintf("viewport p50 %d ms, p99 %d ms, longest read %d ms, %.3f messages and %.3f seeks per tile, %.2fx bytes, %d failed",
		r.viewportP50.Milliseconds(), r.viewportP99.Milliseconds(), r.longestRead.Milliseconds(), r.messagesPerTile, r.seeksPerTile, r.amplification, r.failedCount)
}

// fleetModel is a chunkstore.Client whose chunks are all zeros, on FIFO disks.
type fleetModel struct {
	chunkstore.Client
	fleetConditions
	scheduler sched.Scheduler
	// clientRandom gives the same requests whatever the stores do.
	random, clientRandom *rand.Rand
	slide                *slideModel
	pyramid              dataset.Pyramid
	// layouts is indexed by slide and then as slide.layouts.
	layouts [fleetSlideCount][]*segment.Layout
	leaders [fleetSlideCount]Store
	disks   [][diskCount]*sched.Semaphore
	// queuedReads has the reads that wait for their disk.
	queuedReads map[chunkstore.Extent]context.CancelFunc

	hasFaults bool
	fleetCounts
}

type fleetCounts struct {
	messageCount, seekCount, readBytes, tileCount, servedBytes, failedCount int
	longestRead                                                             time.Duration
	viewportLatencies                                                       []time.Duration
}

func (m *fleetModel) drawJitter() time.Duration {
	return time.Duration(m.random.ExpFloat64() * float64(m.meanJitter))
}

// sendRequest takes the time of a round trip to the node at address, and returns the node's index.
func (m *fleetModel) sendRequest(address string) (int, error) {
	index, _ := strconv.Atoi(address)
	m.messageCount++
	delay := fleetRoundTrip + m.drawJitter()
	if m.hasFaults && index < m.stoppedCount {
		sched.Sleep(m.scheduler, rpc.SilenceTimeout)
		return 0, rpc.ErrConnectionLost
	}
	if m.hasFaults && m.getDelay != nil {
		delay += m.getDelay(index, m.scheduler.Now())
	}
	sched.Sleep(m.scheduler, delay)
	return index, nil
}

func (m *fleetModel) FindMissing(address string, _ []chunkstore.ChunkID) ([]int, uint64, error) {
	_, err := m.sendRequest(address)
	return nil, 0, err
}

func (m *fleetModel) NewRelayed(string) chunkstore.Client { return m }

func (m *fleetModel) Read(address string, extent chunkstore.Extent, _ chunkstore.Priority, _ device.Cause) ([]byte, error) {
	index, err := m.sendRequest(address)
	if err != nil {
		return nil, err
	}
	disk := hashSegment(extent.Chunk.Segment) / ringCount % diskCount
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	m.queuedReads[extent] = cancel
	isStarted := m.disks[index][disk].Acquire(ctx, 1, time.Second)
	if delete(m.queuedReads, extent); !isStarted {
		return nil, chunkstore.ErrBusy
	}
	defer m.disks[index][disk].Release(1)
	start, seekTime := extent.Offset+chunkstore.HeaderSize, 8*time.Millisecond
	size := device.RoundUp(start+extent.Length) - start/device.BlockSize*device.BlockSize
	if m.hasFaults && (m.isEveryDiskSlow || index < m.slowDiskCount && disk == 0) {
		seekTime = m.slowSeekTime
	}
	m.seekCount++
	m.readBytes += size
	sched.Sleep(m.scheduler, seekTime+time.Duration(size)*time.Second/180e6)
	return zeroBytes[:extent.Length], nil
}

func (m *fleetModel) CancelRead(_ string, extent chunkstore.Extent) {
	m.messageCount++
	if cancel := m.queuedReads[extent]; cancel != nil {
		cancel()
	}
}

// newPyramidModel packs a slide of the load generator, in the order of its upload.
func newPyramidModel(t *testing.T, geometry segment.Geometry) (*slideModel, dataset.Pyramid) {
	slides, err := dataset.New(dataset.Options{Seed: 1, Layout: dataset.LayoutDeepZoom, SlideTileCount: fleetSlideTileCount})
	if err != nil {
		t.Fatal(err)
	}
	tiles := make([]segment.Tile, fleetSlideTileCount)
	for index := range tiles {
		size := len(slides.GetContent(0, index, 1))
		tiles[index] = segment.Tile{Key: tile.NewRoutingKey("bucket", slides.GetKey(0, index)), Size: size, Data: zeroBytes[:size]}
	}
	model := &slideModel{reads: make([]TileRead, len(tiles))}
	indexes := map[tile.RoutingKey]int{}
	for index, entry := range tiles {
		indexes[entry.Key] = index
	}
	for len(tiles) > 0 {
		stripe := (segment.Limits{Geometry: geometry, MaxChunkSize: 2 << 20}).PackStripe([][]segment.Tile{tiles})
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
	return model, slides.GetPyramid()
}

func (m *fleetModel) readTile(slide, index int, gatewayDelay time.Duration) {
	sched.Sleep(m.scheduler, gatewayDelay+m.drawJitter()/2)
	reads, startedAt := []TileRead{m.slide.reads[index]}, m.scheduler.Now()
	reads[0].Layout = m.layouts[slide][reads[0].Layout.ID.Sequence]
	if readForClient(m.leaders[slide], Reader{}, reads); reads[0].Err != nil {
		m.failedCount++
		return
	}
	m.tileCount++
	m.servedBytes += reads[0].Size
	m.longestRead = max(m.longestRead, m.scheduler.Now()-startedAt)
}

type fleetViewer struct{ slide, level, column, row, remainingMoveCount int }

func (m *fleetModel) moveViewer(viewer *fleetViewer) {
	const width, height = dataset.ViewportColumnCount, dataset.ViewportRowCount
	coarsest, direction, choice := m.pyramid.CountViewableLevels()-1, 2*m.clientRandom.IntN(2)-1, m.clientRandom.IntN(10)
	switch viewer.remainingMoveCount--; {
	case viewer.remainingMoveCount < 0:
		level := m.pyramid[coarsest]
		*viewer = fleetViewer{int(math.Pow(fleetSlideCount+1, m.clientRandom.Float64())) - 1, coarsest, m.clientRandom.IntN(level.ColumnCount), m.clientRandom.IntN(level.RowCount), m.clientRandom.IntN(40)}
	case choice < 3 && viewer.level > 0:
		viewer.level, viewer.column, viewer.row = viewer.level-1, 2*viewer.column+width/2, 2*viewer.row+height/2
	case choice == 3 && viewer.level < coarsest:
		viewer.level, viewer.column, viewer.row = viewer.level+1, (viewer.column-width/2)/2, (viewer.row-height/2)/2
	case choice%2 == 0:
		viewer.column += direction * width
	default:
		viewer.row += direction * height
	}
	level := m.pyramid[viewer.level]
	viewer.column, viewer.row = min(max(viewer.column, 0), level.ColumnCount-width), min(max(viewer.row, 0), level.RowCount-height)
}

func (m *fleetModel) readViewport(viewer fleetViewer) {
	var gatewayDelays [fleetGatewayCount]time.Duration
	for index := range gatewayDelays {
		gatewayDelays[index] = m.drawJitter()
	}
	level, startedAt := m.pyramid[viewer.level], m.scheduler.Now()
	sched.RunParallel(m.scheduler, dataset.ViewportTileCount, func(cell int) {
		column, row := viewer.column+cell%dataset.ViewportColumnCount, viewer.row+cell/dataset.ViewportColumnCount
		m.readTile(viewer.slide, level.FirstIndex+row*level.ColumnCount+column, gatewayDelays[cell%fleetGatewayCount])
	})
	m.viewportLatencies = append(m.viewportLatencies, m.scheduler.Now()-startedAt)
}

func (m *fleetModel) startClients() {
	arrivals := &workloadRun{scheduler: m.scheduler, random: m.clientRandom}
	var viewers [fleetViewerCount]fleetViewer
	for index := range 20 * len(viewers) {
		m.moveViewer(&viewers[index%len(viewers)])
	}
	arrivals.startArrivals(fleetTileRate/dataset.ViewportTileCount, func() {
		viewer := &viewers[m.clientRandom.IntN(len(viewers))]
		m.moveViewer(viewer)
		m.readViewport(*viewer)
	})
	for scan := range fleetScanCount {
		index := scan * fleetSlideTileCount / fleetScanCount
		arrivals.startArrivals(fleetTileRate/fleetScanCount, func() {
			index = (index + 1) % fleetSlideTileCount
			m.readTile(2*(fleetScanCount-1-scan), index, m.drawJitter())
		})
	}
}

func runFleetModel(t *testing.T, seed uint64, conditions fleetConditions) (result fleetResult) {
	geometry, _ := segment.ChooseGeometry(conditions.nodeCount, conditions.nodeCount)
	world := sim.NewWorld(seed)
	m := &fleetModel{fleetConditions: conditions, random: world.Rand, clientRandom: rand.New(rand.NewPCG(seed, 0)), queuedReads: map[chunkstore.Extent]context.CancelFunc{}}
	m.slide, m.pyramid = newPyramidModel(t, geometry)
	err := world.Run(time.Hour, func(process *sim.Process) {
		m.scheduler, m.disks = process, make([][diskCount]*sched.Semaphore, m.nodeCount)
		for index := range m.nodeCount * diskCount {
			m.disks[index/diskCount][index%diskCount] = sched.NewSemaphore(process, 1)
		}
		cluster := newFakeCluster(process, m.nodeCount, 0)
		cluster.clusterMap.Settings.Level = clustermap.Level4
		for slide := range m.leaders {
			m.leaders[slide] = New(Config{Scheduler: process, Maps: cluster, Chunks: m, CacheSize: fleetCacheSize})
			for _, template := range m.slide.layouts {
				layout := new(*template)
				layout.ID.Shard, layout.Chunks = clustermap.ShardID(slide), nil
				for _, node := range m.random.Perm(m.nodeCount)[:layout.GetWidth()] {
					layout.Chunks = append(layout.Chunks, segment.Chunk{Node: clustermap.NodeID(node + 1)})
				}
				m.layouts[slide] = append(m.layouts[slide], layout)
			}
		}
		m.startClients()
		sched.Sleep(process, fleetWarmUpTime)
		m.hasFaults, m.fleetCounts = true, fleetCounts{}
		for index := range m.demotedCount {
			cluster.clusterMap.Nodes[index].Demotion.Fault = clustermap.FaultSlow
		}
		sched.Sleep(process, fleetMeasuredTime)
		tileCount := float64(m.tileCount)
		result = fleetResult{
			longestRead: m.longestRead, messagesPerTile: float64(m.messageCount) / tileCount, seeksPerTile: float64(m.seekCount) / tileCount,
			amplification: float64(m.readBytes) / float64(m.servedBytes), failedCount: m.failedCount,
		}
		if latencies := slices.Sorted(slices.Values(m.viewportLatencies)); len(latencies) > 0 {
			result.viewportP50, result.viewportP99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return result
}
