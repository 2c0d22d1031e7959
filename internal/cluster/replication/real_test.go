package replication

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/rpc"
)

// realCluster is five nodes on goroutines and loopback TCP. Node i leads group i.
type realCluster struct {
	hosts   []*Host
	leaders []*testMachine
}

func startRealCluster(t testing.TB, config Config, newDisk func() device.Disk) *realCluster {
	requireSuccess := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	initial := &clustermap.Map{Version: 1, Settings: clustermap.Settings{RepairDelay: time.Minute}}
	var endpoints []*rpc.Endpoint
	var histories []*groupHistory
	logger := slog.New(slog.DiscardHandler)
	for index := range clustermap.VoterCount {
		endpoint, err := rpc.NewEndpoint(rpc.Config{ListenAddress: "127.0.0.1:0", NodeSecret: "secret of the test cluster", Logger: logger})
		requireSuccess(err)
		t.Cleanup(func() { _ = endpoint.Close() })
		shard := clustermap.Shard{ID: clustermap.ShardID(index)}
		for offset := range clustermap.VoterCount {
			shard.Nodes = append(shard.Nodes, clustermap.NodeID((index+offset)%clustermap.VoterCount+1))
		}
		initial.Nodes = append(initial.Nodes, clustermap.Node{ID: shard.Nodes[0], Address: endpoint.GetAddress(), Incarnation: 1})
		initial.Shards, endpoints, histories = append(initial.Shards, shard), append(endpoints, endpoint), append(histories, &groupHistory{})
	}
	initial.Control, initial.Shards = initial.Shards[0], initial.Shards[1:]
	cluster := &realCluster{}
	var failure atomic.Pointer[error]
	for index, endpoint := range endpoints {
		application := &testApplication{store: kv.NewMemory().Attach(sched.Real{}), histories: histories}
		config.Scheduler, config.Logger, config.NodeID, config.Incarnation = sched.Real{}, logger, clustermap.NodeID(index+1), 1
		config.Disk, config.Store, config.Server, config.Transport = newDisk(), application.store, endpoint, endpoint
		config.Application, config.Maps, config.OnFailure = application, &testNode{knownMap: initial}, func(err error) { failure.Store(&err) }
		host, err := Open(config)
		requireSuccess(err)
		requireSuccess(host.Bootstrap(initial))
		cluster.hosts, cluster.leaders = append(cluster.hosts, host), append(cluster.leaders, application.machines.get(clustermap.ShardID(index)))
	}
	t.Cleanup(func() {
		if err := failure.Load(); err != nil {
			t.Error(*err)
		}
	})
	for _, m := range cluster.leaders {
		requireSuccess(retryOperation(func() error { return m.commitProposal(sched.Real{}, newSeal(0)) }))
	}
	return cluster
}

func retryOperation(operation func() error) (err error) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if err = operation(); err == nil {
			break
		}
	}
	return err
}

func (m *testMachine) confirmLeadership() error {
	term, _ := m.getState()
	return m.replica.ConfirmLeadership(term).Wait()
}

func TestConcurrentUseOnGoroutines(t *testing.T) {
	cluster := startRealCluster(t, Config{JournalCapacity: 16 << 20, TruncationLogSize: 64 << 10}, func() device.Disk {
		return device.NewMemoryDisk().Attach(sched.Real{})
	})
	sched.RunLimited(sched.Real{}, 1500, 20, func(index int) {
		m := cluster.leaders[index%len(cluster.leaders)]
		if err := retryOperation(func() error { return m.commitProposal(sched.Real{}, newPut(uint64(index), 2000)) }); err != nil {
			t.Error(err)
		}
		if err := retryOperation(m.confirmLeadership); err != nil {
			t.Error(err)
		}
		m.replica.GetStatus()
	})
	for _, m := range cluster.leaders {
		_, retained := m.getState()
		for _, reference := range retained {
			if _, err := m.replica.ReadPayload(reference, 0, reference.Size, reference.Checksum, device.CauseRead); err != nil {
				t.Fatal(err)
			}
		}
		if err := retryOperation(func() error { return m.commitProposal(sched.Real{}, newSeal(1<<40)) }); err != nil {
			t.Error(err)
		}
	}
	if err := retryOperation(func() error {
		if size := cluster.sumLivePayloads(); size > 0 {
			return fmt.Errorf("%d bytes of released payloads remain", size)
		}
		return nil
	}); err != nil {
		t.Error(err)
	}
}

func (c *realCluster) sumLivePayloads() (size int64) {
	for _, host := range c.hosts {
		size += host.GetJournalUsage().LivePayloads
	}
	return size
}

// BenchmarkPut commits single 6 KiB payloads on real files. Use a fixed count: -benchtime 100000x.
func BenchmarkPut(b *testing.B) {
	const payloadSize = 6 << 10
	cluster := startRealCluster(b, Config{}, func() device.Disk {
		directory, err := device.OpenDirectory(b.TempDir(), device.Options{})
		if err != nil {
			b.Fatal(err)
		}
		return directory
	})
	proposal := newPut(1, payloadSize)
	b.ResetTimer()
	sched.RunLimited(sched.Real{}, b.N, 500, func(index int) {
		if err := retryOperation(func() error {
			return cluster.leaders[index%len(cluster.leaders)].commitProposal(sched.Real{}, proposal)
		}); err != nil {
			b.Error(err)
		}
	})
	b.ReportMetric(float64(cluster.sumLivePayloads())/payloadSize/float64(b.N), "copies/op")
}

func BenchmarkConfirmLeadership(b *testing.B) {
	cluster := startRealCluster(b, Config{}, func() device.Disk { return device.NewMemoryDisk().Attach(sched.Real{}) })
	b.ResetTimer()
	sched.RunLimited(sched.Real{}, b.N, 500, func(index int) {
		if err := retryOperation(cluster.leaders[index%len(cluster.leaders)].confirmLeadership); err != nil {
			b.Error(err)
		}
	})
}
