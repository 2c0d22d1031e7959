package jobs

import (
	"context"
	"flag"
	"reflect"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/shard/catalog"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

// planningEnvironment lets a leader plan its jobs, and starts none of them.
type planningEnvironment struct {
	sched.Real
	stripe.Store
	replication.Replica
	clusterMap clustermap.Map
	groups     *stripe.Groups
}

func (e *planningEnvironment) GetGroups() *stripe.Groups { return e.groups }

func (*planningEnvironment) Go(func())                     {}
func (*planningEnvironment) GetStatus() replication.Status { return replication.Status{} }
func (e *planningEnvironment) GetMap() *clustermap.Map     { return &e.clusterMap }

func (e *planningEnvironment) RefreshMap(context.Context) (*clustermap.Map, error) {
	return &e.clusterMap, nil
}

func (*planningEnvironment) ChooseGeometry(device.Cause) (segment.Geometry, error) {
	return segment.Geometry{DataCount: 16, ParityCount: 3}, nil
}

var scannedDirectory = flag.String("scan.dir", "", "directory of an index that BenchmarkFill has written; without it, BenchmarkLeaderScans is skipped")

func loadFilledShard(b *testing.B) *state.Machine {
	if *scannedDirectory == "" {
		b.Skip("-scan.dir is not set")
	}
	directory, err := device.OpenDirectory(*scannedDirectory, device.Options{})
	if err != nil {
		b.Fatal(err)
	}
	store, err := kv.OpenPebble(directory, "index", kv.PebbleOptions{})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { store.Close() })
	machine := state.NewMachine(sched.Real{}, store, clustermap.Shard{ID: 1})
	if _, err := machine.Load(0); err != nil {
		b.Fatal(err)
	}
	return machine
}

// BenchmarkLeaderScans times what a leader does under its runner's lock, with the segments of one
// shard of the filled index: the periodic search for work, and the report for a status request.
func BenchmarkLeaderScans(b *testing.B) {
	const firstNode, nodeCount = 6, 600
	machine := loadFilledShard(b)
	segments := *(*map[chunkstore.SegmentID]*state.Segment)(reflect.ValueOf(machine).Elem().FieldByName("segments").Addr().UnsafePointer())
	fake := &planningEnvironment{clusterMap: clustermap.Map{Settings: clustermap.Settings{ChunkSize: 2 << 20, ReclaimTime: 1 << 50}}}
	for id := range clustermap.NodeID(firstNode + nodeCount) {
		fake.clusterMap.Nodes = append(fake.clusterMap.Nodes, clustermap.Node{ID: id + 1, State: clustermap.NodeUp, StorageEpoch: 1})
	}
	fake.clusterMap.Shards, fake.groups = []clustermap.Shard{{ID: 1}}, stripe.NewGroups(fake.clusterMap.Nodes)
	services := &leadership.Node{Scheduler: fake, Maps: fake, Stripes: fake, Clock: clock.Start(clock.Config{Scheduler: fake, Maps: fake, Server: &clock.Server{}})}
	term := &leadership.Term{Node: services, ID: 1, Number: 2, Replica: fake, State: machine.GetView(), Index: machine.GetView().GetIndex().WithCaches(tileindex.NewEntryTable(1))}
	node := NewNode(fake, nil, 0, 0)
	surveyed := NewSet(node, term, catalog.NewRegistry(term, nil))
	for _, sealed := range segments {
		for position := range sealed.Layout.Chunks {
			surveyed.chunks.setPresence(sealed.Layout.GetChunkID(position), 1, false)
		}
	}
	measureScans := func(name string, presence map[chunkstore.SegmentID][]chunkPresence) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				current := NewSet(node, term, surveyed.catalog)
				current.chunks.presence = presence
				current.Schedule()
			}
			b.ReportMetric(float64(len(segments)), "segments")
		})
	}
	b.Run("report", func(b *testing.B) {
		for b.Loop() {
			surveyed.BuildReport(&fake.clusterMap, NewPlacementAnalyzer(fake.clusterMap.Nodes, nil))
		}
	})
	measureScans("healthy", surveyed.chunks.presence)
	measureScans("new-leader", nil)
	for _, sealed := range segments {
		sealed.LiveBytes = sealed.LiveBytes * 3 / 4
	}
	measureScans("quarter-dead", surveyed.chunks.presence)
	for index := range 2 {
		fake.clusterMap.Nodes[firstNode+index].State = clustermap.NodeLost
	}
	measureScans("quarter-dead-two-nodes-lost", surveyed.chunks.presence)
}
