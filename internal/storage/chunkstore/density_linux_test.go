package chunkstore_test

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/testing/densedata"
	"stripeseal/internal/tools/localcluster"
)

var (
	fillDirectory     = flag.String("fill.dir", "", "result of BenchmarkDenseFill; without it, BenchmarkDenseNode is skipped")
	fillSlideCount    = flag.Int("fill.slides", 0, "as for BenchmarkDenseFill")
	capacityDirectory = flag.String("density.capacity-dir", "", "directory for sparse files of 30 TB, on XFS or tmpfs")
	losesSSD          = flag.Bool("density.lose-ssd", false, "also time the loss of an SSD, which needs the space of the index again")
	densePort         = flag.Int("density.port", 0, "first port of the cluster; the default is a free range")
)

const (
	denseNodeCount, denseDiskCount = 5, 4
	denseDiskSize                  = 30e12 / device.BlockSize * device.BlockSize
	denseTimeout                   = 5 * time.Minute
)

// visitDisks calls visit for each capacity disk of a stopped node, concurrently.
func visitDisks(member localcluster.Node, visit func(diskIndex int, ssd device.Disk, file device.File) error) error {
	return clustertest.RunOnAll(len(member.CapacityDevices), func(index int) error {
		path := member.CapacityDevices[index]
		ssd, ssdErr := device.OpenDirectory(node.GetStateDirectory(member.Directory), device.Options{})
		directory, err := device.OpenDirectory(filepath.Dir(path), device.Options{})
		if err := errors.Join(ssdErr, err); err != nil {
			return err
		}
		file, err := directory.Open(filepath.Base(path))
		if err != nil {
			return err
		}
		return errors.Join(visit(index, ssd, file), file.Close())
	})
}

// listChunks returns the chunks that the segments in store have on a node, for each of its disks.
func listChunks(store kv.Store, nodeID clustermap.NodeID) (ids [denseDiskCount][]chunkstore.ChunkID, err error) {
	for id := range clustermap.ShardID(densedata.ShardCount) {
		machine := state.NewMachine(sched.Real{}, store, clustermap.Shard{ID: id + 1})
		_, err = machine.Load(0)
		for rest := (&state.SegmentRange{}); rest != nil && err == nil; {
			var page []*state.Segment
			page, rest, err = machine.GetView().GetSegments().ReadPage(*rest)
			for _, listed := range page {
				for position, chunk := range listed.Layout.Chunks {
					if index := listed.Layout.ID.Sequence % denseDiskCount; chunk.Node == nodeID {
						ids[index] = append(ids[index], listed.Layout.GetChunkID(position))
					}
				}
			}
		}
		if err != nil {
			break
		}
	}
	return ids, err
}

// denseCluster is the subject of BenchmarkDenseNode.
type denseCluster struct {
	*localcluster.Cluster
	b      *testing.B
	client *client.Client
	slides [densedata.ShardCount][]int
}

func (c *denseCluster) require(failures ...error) {
	c.b.Helper()
	clustertest.RequireNoError(c.b, failures...)
}

func (c *denseCluster) installMetadata() {
	index := clustertest.OpenIndex(c.b, *fillDirectory)
	for position, member := range c.Nodes {
		ids, err := listChunks(index, clustermap.NodeID(position+1))
		if position == 0 {
			c.b.ReportMetric(float64(len(ids[0])*denseDiskCount)/1e6, "million-chunks")
		}
		c.require(err, visitDisks(member, func(diskIndex int, ssd device.Disk, file device.File) error {
			return chunkstore.GenerateSlots(ssd, file, ids[diskIndex])
		}))
	}
	c.require(index.Close())
	for _, member := range c.Nodes {
		clustertest.InstallIndex(c.b, *fillDirectory, node.GetStateDirectory(member.Directory))
	}
	debug.FreeOSMemory()
}

// killNodes also writes the headers that the next start of each node reads, and evicts its SSD from the page cache.
func (c *denseCluster) killNodes(count int) {
	loaded, err := localcluster.Load(c.Options.Directory)
	c.require(err)
	loaded.Options.Executable, c.Cluster = c.Options.Executable, loaded
	c.require(clustertest.RunOnAll(count, c.KillNode))
	for _, member := range c.Nodes[:count] {
		c.require(visitDisks(member, func(_ int, ssd device.Disk, file device.File) error { return chunkstore.GenerateSlots(ssd, file, nil) }))
		c.require(filepath.WalkDir(member.Directory, clustertest.EvictFile))
	}
	debug.FreeOSMemory()
}

// lookUp checks an ordinary tile, an indexed one and an absent key inside a block, all of a random slide of a shard. A
// wrong answer fails the benchmark, and any other error is returned.
func (c *denseCluster) lookUp(shardIndex int) error {
	ctx, slide, column := c.b.Context(), c.slides[shardIndex][rand.IntN(*fillSlideCount)], rand.IntN(densedata.SideLength)
	check := func(request string, err, expected error) error {
		if errors.Is(err, expected) {
			return nil
		}
		if err == nil || errors.Is(err, client.ErrNotFound) {
			c.b.Errorf("%s in slide %d has returned %v, expected %v", request, slide, err, expected)
		}
		return err
	}
	_, headErr := c.client.Head(ctx, densedata.Bucket, densedata.GetSegmentKey(slide, rand.IntN(densedata.SegmentsPerSlide)))
	if err := check("a head", headErr, nil); err != nil {
		return err
	}
	_, _, getErr := c.client.Get(ctx, densedata.Bucket, densedata.GetIndexedKey(slide, column, densedata.SideLength))
	// Only this request for an indexed tile needs no capacity disk.
	key := densedata.GetIndexedKey(slide, column, rand.IntN(densedata.SideLength))
	_, putErr := c.client.Put(ctx, densedata.Bucket, client.Tile{Key: key, Data: []byte{0}, Condition: client.Condition{IfAbsent: true}})
	return errors.Join(check("a get of an absent key", getErr, client.ErrNotFound), check("a conditional put", putErr, client.ErrConditionFailed))
}

// timeStart reports the time until every shard has served lookups.
func (c *denseCluster) timeStart(nodeCount int, metric string) {
	startedAt := time.Now()
	c.require(clustertest.StartNodes(c.Cluster, nodeCount), clustertest.RunOnAll(densedata.ShardCount, func(index int) error {
		return clustertest.RetryUntil(startedAt.Add(denseTimeout), func() error { return c.lookUp(index) })
	}))
	c.b.ReportMetric(time.Since(startedAt).Seconds(), metric)
	c.b.Logf("%s: %v", metric, time.Since(startedAt))
}

// timeLostSSD reports the time until full redundancy after node 1 starts with an empty SSD.
func (c *denseCluster) timeLostSSD() {
	c.killNodes(1)
	c.require(os.RemoveAll(node.GetStateDirectory(c.Nodes[0].Directory)))
	startedAt := time.Now()
	c.require(c.StartNode(0))
	current := clustertest.WaitForHealth(c.b, c.Cluster, status.HealthOK, time.Hour)
	c.b.ReportMetric(time.Since(startedAt).Seconds(), "lost-ssd-s")
	c.b.ReportMetric(float64(current.CapacityBytesWritten["repair"]), "repaired-B")
}

// BenchmarkDenseNode gives five nodes the index of BenchmarkDenseFill, and node 1 as many chunks as belong to 40 replicas,
// on four sparse disks of 30 TB. It times its restart while every quorum needs it. Run it with -benchtime 1x.
func BenchmarkDenseNode(b *testing.B) {
	if *fillDirectory == "" {
		b.Skip("-fill.dir is not set")
	}
	c := &denseCluster{b: b, slides: densedata.ListSlides(*fillSlideCount)}
	c.Cluster = clustertest.Start(b, localcluster.Options{
		BasePort: *densePort, NodeCount: denseNodeCount, ShardCount: densedata.ShardCount, CapacityDirectory: *capacityDirectory,
		CapacitySize: denseDiskCount * denseDiskSize, JournalSize: 256 << 20, CacheSize: 64 << 20, RepairDelay: time.Hour,
		IsThrottled: true, IsProfiled: true,
	})
	var err error
	c.client, err = client.Dial(b.Context(), c.GetClientConfig())
	c.require(err)
	defer c.client.Close()
	c.require(c.client.CreateBucket(b.Context(), densedata.Bucket), c.Down())
	c.installMetadata()
	c.timeStart(denseNodeCount, "first-start-s")
	clustertest.WaitForHealth(b, c.Cluster, status.HealthOK, denseTimeout)

	c.killNodes(3)
	c.timeStart(1, "restart-s")
	c.require(c.StartNode(1), c.StartNode(2))
	clustertest.WaitForHealth(b, c.Cluster, status.HealthOK, denseTimeout)

	c.killNodes(1)
	startedAt := time.Now()
	c.require(c.StartNode(0))
	clustertest.WaitForHealth(b, c.Cluster, status.HealthOK, denseTimeout)
	b.ReportMetric(time.Since(startedAt).Seconds(), "health-ok-s")
	// The first orphan sweep runs meanwhile.
	var latencies []time.Duration
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); {
		startedAt := time.Now()
		c.require(c.lookUp(len(latencies) % densedata.ShardCount))
		latencies = append(latencies, time.Since(startedAt))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "three-lookups-p50-ms")
	startedAt = time.Now()
	c.require(exec.Command(c.Options.Executable, "status", "--dir", c.Options.Directory).Run())
	b.ReportMetric(time.Since(startedAt).Seconds(), "status-s")
	b.ReportMetric(clustertest.ReadMemory(b, c.Nodes[0].PID, "VmHWM"), "peak-MiB")
	b.ReportMetric(clustertest.ReadMemory(b, c.Nodes[0].PID, "VmRSS"), "resident-MiB")
	if *losesSSD {
		c.timeLostSSD()
	}
}
