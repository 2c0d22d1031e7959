// Package simcluster runs whole clusters of real nodes on a simulated clock, network and disks.
package simcluster

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/testing/simnet"
)

// The admin credential, and the bucket that Initialize creates.
const (
	AccessKey = "ADMINKEY"
	SecretKey = "0123456789abcdef"
	Bucket    = "slides"
)

// OperatorAddress is that of Cluster.Operator.
const OperatorAddress = "node-secret-holder:1"

// Options describes a cluster. Zero values mean small defaults.
type Options struct {
	Seed       uint64
	NodeCount  int
	ShardCount int
	Settings   clustermap.Settings
	// Each machine has CapacityDiskCount capacity disks of CapacitySize bytes.
	CapacityDiskCount int
	CapacitySize      int64
	// IsThrottled gives the disks the service times of the reference node.
	IsThrottled bool
	// Configure, if not nil, changes the configuration of each starting node.
	Configure func(config *node.Config)
	// Observer, if not nil, is told what the nodes do.
	Observer Observer
}

// Cluster is the machines of one simulation. Its methods are called from tasks of World.
type Cluster struct {
	T       testing.TB
	World   *sim.World
	Network *simnet.Network
	// Main is the process that runs the scenario. It is never killed.
	Main     *sim.Process
	Machines []*Machine
	// Admin is an endpoint of Main with the admin credential.
	Admin *simnet.Endpoint
	// Operator is an endpoint of Main with the node secret.
	Operator *simnet.Endpoint
	// ChangeCount increases whenever a process of a machine ends, or finishes a reload.
	ChangeCount int
	// WrapStatus, if not nil, runs each collection of GetStatus.
	WrapStatus func(collect func() *status.Status) *status.Status

	options Options
}

// Run calls scenario with running, empty nodes, and returns the hash of the simulation's trace.
// Nodes log with virtual time if STRIPESEAL_TEST_LOG is set.
func Run(t testing.TB, options Options, scenario func(c *Cluster)) uint64 {
	t.Helper()
	options.NodeCount = cmp.Or(options.NodeCount, 7)
	options.ShardCount = cmp.Or(options.ShardCount, 2)
	options.CapacityDiskCount = cmp.Or(options.CapacityDiskCount, 1)
	options.Observer = cmp.Or[Observer](options.Observer, discardObserver{})
	options.CapacitySize = cmp.Or(options.CapacitySize, 256<<20)
	options.Settings.ChunkSize = cmp.Or(options.Settings.ChunkSize, 64<<10)
	options.Settings.RepairDelay = cmp.Or(options.Settings.RepairDelay, 20*time.Second)
	options.Settings.ReclaimTime = cmp.Or(options.Settings.ReclaimTime, time.Minute)
	world := sim.NewWorld(options.Seed)
	c := &Cluster{T: t, World: world, Network: simnet.New(world), options: options}
	if err := world.Run(time.Hour, func(process *sim.Process) {
		c.Main, c.Admin = process, c.Network.Attach(process, "admin:1", AccessKey)
		c.Operator = c.Network.Attach(process, OperatorAddress, "")
		for range options.NodeCount {
			c.AddMachine()
		}
		for _, added := range c.Machines {
			added.Start()
		}
		scenario(c)
	}); err != nil {
		t.Fatalf("seed %d: %v", options.Seed, err)
	}
	return world.GetTraceHash()
}

// AddMachine returns a new machine with empty disks, which is not started.
func (c *Cluster) AddMachine() *Machine {
	added := &Machine{Address: fmt.Sprintf("node-%d:1", len(c.Machines)+1), cluster: c}
	added.WipeSSD()
	added.WipeCapacityDisks()
	c.Machines = append(c.Machines, added)
	return added
}

// GetAddresses returns the address of every machine.
func (c *Cluster) GetAddresses() (addresses []string) {
	for _, member := range c.Machines {
		addresses = append(addresses, member.Address)
	}
	return addresses
}

// Fatalf fails the test with the seed and the virtual time.
func (c *Cluster) Fatalf(format string, arguments ...any) {
	c.T.Helper()
	c.T.Fatalf("seed %d at %v: %s", c.options.Seed, c.World.Now(), fmt.Sprintf(format, arguments...))
}

// Require fails the test if err is not nil.
func (c *Cluster) Require(err error) {
	c.T.Helper()
	if err != nil {
		c.Fatalf("%v", err)
	}
}

// Sleep blocks the calling task.
func (c *Cluster) Sleep(duration time.Duration) { sched.Sleep(c.Main, duration) }

// Bootstrap creates a cluster of all machines, as `stripeseal init` does.
func (c *Cluster) Bootstrap(process *sim.Process, clusterID string) (*clustermap.Map, error) {
	return control.Bootstrap(context.Background(), process, c.Network.Attach(process, "init:1", ""), control.BootstrapOptions{
		Addresses: c.GetAddresses(), ClusterID: clusterID, ShardCount: c.options.ShardCount, Settings: c.options.Settings,
		AccessKey: AccessKey, SecretKey: SecretKey,
	})
}

// Initialize returns a client of a healthy cluster that has Bucket.
func (c *Cluster) Initialize() *client.Client {
	c.T.Helper()
	_, err := c.Bootstrap(c.Main, "test")
	c.Require(err)
	c.WaitUntilHealthy()
	connected := c.Dial(c.Main, "client:1")
	c.Require(connected.CreateBucket(context.Background(), Bucket))
	return connected
}

// Dial returns a client that runs in process and sends from address.
func (c *Cluster) Dial(process *sim.Process, address string) *client.Client {
	c.T.Helper()
	connected, err := client.DialTransport(context.Background(), process, c.Network.Attach(process, address, AccessKey), client.Config{Addresses: c.GetAddresses()})
	c.Require(err)
	return connected
}

// GetStatus returns what `stripeseal status --dir` would print.
func (c *Cluster) GetStatus() *status.Status {
	collect := func() *status.Status {
		return status.Collect(context.Background(), c.Main, c.Operator, c.GetAddresses())
	}
	if c.WrapStatus != nil {
		return c.WrapStatus(collect)
	}
	return collect()
}

// WaitForStatus returns the first status that meets condition, and fails the test after timeout.
func (c *Cluster) WaitForStatus(description string, timeout time.Duration, condition func(*status.Status) bool) *status.Status {
	c.T.Helper()
	for deadline := c.World.Now() + timeout; ; c.Sleep(250 * time.Millisecond) {
		current := c.GetStatus()
		if condition(current) {
			return current
		}
		if c.World.Now() > deadline {
			var table strings.Builder
			c.Require(current.PrintSummary(&table))
			c.Fatalf("expected %s within %v, but the status is:\n%s", description, timeout, &table)
		}
	}
}

// WaitUntilHealthy waits for full redundancy. It accepts tiles that a forced recovery has lost.
func (c *Cluster) WaitUntilHealthy() *status.Status {
	c.T.Helper()
	return c.WaitForStatus("health ok", 2*time.Minute, (*status.Status).IsOKExceptForLostTiles)
}

// Administer sends an admin request.
func (c *Cluster) Administer(request control.AdminRequest) (control.AdminResponse, error) {
	return control.Administer(context.Background(), c.Main, c.Admin, c.GetAddresses(), request)
}
