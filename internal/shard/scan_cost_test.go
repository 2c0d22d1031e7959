package shard

import (
	"context"
	"testing"

	"stripeseal/internal/clock"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/replication"
	"stripeseal/internal/rpc"
	"stripeseal/internal/sched"
	"stripeseal/internal/segment"
	"stripeseal/internal/stripe"
)

// planningEnvironment lets a leader plan its jobs, and starts none of them.
type planningEnvironment struct {
	sched.Real
	rpc.Server
	stripe.Store
	fillReplica
	clusterMap clustermap.Map
}

func (*planningEnvironment) Go(func())                                  {}
func (*planningEnvironment) Handle(rpc.Method, rpc.Handler)             {}
func (*planningEnvironment) HandleInline(rpc.Method, rpc.InlineHandler) {}
func (*planningEnvironment) GetStatus() replication.Status              { return replication.Status{} }
func (e *planningEnvironment) GetMap() *clustermap.Map                  { return &e.clusterMap }

func (e *planningEnvironment) RefreshMap(context.Context) (*clustermap.Map, error) {
	return &e.clusterMap, nil
}

func (*planningEnvironment) ChooseGeometry(device.Cause) (segment.Geometry, error) {
	return fillGeometry, nil
}

// BenchmarkLeaderScans times what a leader does under its shard's mutex, with the segments of one
// shard of the filled index: the periodic search for work, and the report for a status request.
func BenchmarkLeaderScans(b *testing.B) {
	machine := openFilledIndex(b).shards[0].stateMachine
	environment := &planningEnvironment{clusterMap: clustermap.Map{Settings: clustermap.Settings{ChunkSize: 2 << 20, ReclaimTime: 1 << 50}}}
	for id := range clustermap.NodeID(fillFirstNode + fillNodeCount) {
		environment.clusterMap.Nodes = append(environment.clusterMap.Nodes, clustermap.Node{ID: id + 1, State: clustermap.NodeUp, StorageEpoch: 1})
	}
	machine.replica, machine.service = environment, NewService(Config{Scheduler: environment, Server: environment, Maps: environment, Stripes: environment, Clock: clock.Start(clock.Config{Scheduler: environment})})
	surveyed := newLeader(machine, 2)
	for _, holder := range machine.segments {
		for position := range holder.layout.Chunks {
			surveyed.setPresence(holder.layout.GetChunkID(position), 1, false)
		}
	}
	measureScans := func(name string, repairing repairState) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				current := newLeader(machine, 2)
				current.repairing = repairing
				current.scheduleJobs()
			}
			b.ReportMetric(float64(len(machine.segments)), "segments")
		})
	}
	b.Run("report", func(b *testing.B) {
		for b.Loop() {
			surveyed.buildReport(&environment.clusterMap, newPlacementAnalyzer(environment.clusterMap.Nodes, nil))
		}
	})
	measureScans("healthy", surveyed.repairing)
	measureScans("new-leader", repairState{})
	for _, holder := range machine.segments {
		holder.liveBytes = holder.liveBytes * 3 / 4
	}
	measureScans("quarter-dead", surveyed.repairing)
	for index := range 2 {
		environment.clusterMap.Nodes[fillFirstNode+index].State = clustermap.NodeLost
	}
	measureScans("quarter-dead-two-nodes-lost", surveyed.repairing)
}
