package node

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/control"
	"stripeseal/internal/device"
	"stripeseal/internal/kv"
	"stripeseal/internal/rpc/simnet"
	"stripeseal/internal/sched"
	"stripeseal/internal/sim"
	"stripeseal/internal/status"
)

const (
	testAccessKey = "ADMINKEY"
	testSecretKey = "0123456789abcdef"
)

var testSettings = clustermap.Settings{ChunkSize: 64 << 10, RepairDelay: 20 * time.Second, ReclaimTime: time.Minute}

// machine is the disks and the current process of one simulated node.
type machine struct {
	address      string
	ssd          *device.MemoryDisk
	store        *kv.Memory
	capacityDisk *device.MemoryDisk
	process      *sim.Process
	// node is nil until Start has returned.
	node *Node
	// failure is the last error given to OnFailure.
	failure error
}

type simulatedCluster struct {
	t        *testing.T
	world    *sim.World
	network  *simnet.Network
	main     *sim.Process
	admin    *simnet.Endpoint
	machines []*machine
}

// runSimulation calls scenario with nodeCount running, empty nodes, and returns the trace hash.
func runSimulation(t *testing.T, seed uint64, nodeCount int, scenario func(c *simulatedCluster)) uint64 {
	t.Helper()
	world := sim.NewWorld(seed)
	c := &simulatedCluster{t: t, world: world, network: simnet.New(world)}
	if err := world.Run(time.Hour, func(process *sim.Process) {
		c.main, c.admin = process, c.network.Attach(process, "admin:1", testAccessKey)
		for range nodeCount {
			c.addMachine()
		}
		for _, added := range c.machines {
			c.start(added)
		}
		scenario(c)
	}); err != nil {
		t.Fatal(err)
	}
	return world.GetTraceHash()
}

func (c *simulatedCluster) addMachine() *machine {
	added := &machine{address: fmt.Sprintf("node-%d:1", len(c.machines)+1), capacityDisk: device.NewMemoryDisk()}
	added.wipeSSD()
	c.machines = append(c.machines, added)
	return added
}

func (m *machine) wipeSSD() { m.ssd, m.store = device.NewMemoryDisk(), kv.NewMemory() }

func (c *simulatedCluster) getAddresses() (addresses []string) {
	for _, member := range c.machines {
		addresses = append(addresses, member.address)
	}
	return addresses
}

// newLogger prints with virtual time if STRIPESEAL_TEST_LOG is set.
func (c *simulatedCluster) newLogger(m *machine) *slog.Logger {
	if os.Getenv("STRIPESEAL_TEST_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.DurationValue(c.world.Now())
		}
		return attribute
	}})).With("machine", m.address)
}

// start handles a failure as Run does.
func (c *simulatedCluster) start(m *machine) {
	process := c.world.NewProcess()
	m.process, m.node = process, nil
	endpoint := c.network.Attach(process, m.address, "")
	onFailure := func(err error) {
		m.failure = err
		c.main.Go(func() {
			if process.IsKilled() {
				return
			}
			c.t.Logf("%v: %s failed: %v", c.world.Now(), m.address, err)
			if c.kill(m); RequiresWipe(err) {
				m.wipeSSD()
				c.start(m)
			}
		})
	}
	process.Go(func() {
		var err error
		if m.node, err = Start(Config{
			Scheduler: process, Logger: c.newLogger(m), Location: control.Location{Address: m.address}, Seeds: c.getAddresses()[:3],
			SSD: m.ssd.Attach(process), Store: m.store.Attach(process), Server: endpoint, Transport: endpoint,
			CapacityDisks:   []chunkstore.DiskConfig{{Disk: m.capacityDisk.Attach(process), FileName: "chunks", Size: 64 << 20, MayFormat: true}},
			JournalCapacity: 128 << 20, CacheSize: 1 << 20, OnFailure: onFailure,
		}); err != nil {
			onFailure(err)
		}
	})
}

// kill cuts the machine's power.
func (c *simulatedCluster) kill(m *machine) {
	m.process.Kill()
	m.ssd.Crash(c.world.Rand)
	m.store.Crash(c.world.Rand)
	m.capacityDisk.Crash(c.world.Rand)
}

func (c *simulatedCluster) require(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("%v: %v", c.world.Now(), err)
	}
}

func (c *simulatedCluster) bootstrap(process *sim.Process, clusterID string) (*clustermap.Map, error) {
	return control.Bootstrap(context.Background(), process, c.network.Attach(process, "init:1", ""), control.BootstrapOptions{
		Addresses: c.getAddresses(), ClusterID: clusterID, ShardCount: len(c.machines), Settings: testSettings,
		AccessKey: testAccessKey, SecretKey: testSecretKey,
	})
}

// initialize returns a client of a healthy cluster that has the bucket "slides".
func (c *simulatedCluster) initialize() *client.Client {
	c.t.Helper()
	_, err := c.bootstrap(c.main, "test")
	c.require(err)
	c.waitUntilHealthy()
	connected, err := client.DialTransport(context.Background(), c.main, c.admin, client.Config{Addresses: c.getAddresses()})
	c.require(err)
	c.require(connected.CreateBucket(context.Background(), "slides"))
	return connected
}

func (c *simulatedCluster) getStatus() *status.Status {
	return status.Collect(context.Background(), c.main, c.admin, c.getAddresses())
}

func (c *simulatedCluster) waitForStatus(description string, condition func(*status.Status) bool) *status.Status {
	c.t.Helper()
	for startedAt := c.world.Now(); ; sched.Sleep(c.main, 250*time.Millisecond) {
		current := c.getStatus()
		if condition(current) {
			c.t.Logf("%s after %v", description, (c.world.Now() - startedAt).Round(time.Millisecond))
			return current
		}
		if c.world.Now()-startedAt > 2*time.Minute {
			var table strings.Builder
			c.require(current.PrintSummary(&table))
			c.t.Fatalf("%v: expected %s, but status is:\n%s", c.world.Now(), description, &table)
		}
	}
}

func (c *simulatedCluster) waitUntilHealthy() *status.Status {
	c.t.Helper()
	return c.waitForStatus("health ok", func(current *status.Status) bool { return current.Health == status.HealthOK })
}

func (c *simulatedCluster) administer(request control.AdminRequest) (control.AdminResponse, error) {
	return control.Administer(context.Background(), c.main, c.admin, c.getAddresses(), request)
}
