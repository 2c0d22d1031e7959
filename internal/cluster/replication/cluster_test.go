package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/testing/simnet"
)

// ssdImage is the state that survives a crash.
type ssdImage struct {
	incarnation uint64
	disk        *device.MemoryDisk
	store       *kv.Memory
}

func (s ssdImage) clone() ssdImage { return ssdImage{s.incarnation, s.disk.Clone(), s.store.Clone()} }

type testNode struct {
	ssdImage
	id          clustermap.NodeID
	address     string
	knownMap    *clustermap.Map
	process     *sim.Process
	host        *Host
	application *testApplication
	// mayRollBack permits ErrRolledBack, which is otherwise a test failure.
	mayRollBack   bool
	rollbackCount int
}

func (n *testNode) GetMap() *clustermap.Map                             { return n.knownMap }
func (n *testNode) RefreshMap(context.Context) (*clustermap.Map, error) { return n.knownMap, nil }

type clusterOptions struct {
	nodeCount, groupCount int
	config                Config
	// isCoded makes config.StagingCode apply. Otherwise every payload is stored as copies.
	isCoded bool
	// choosesCode keeps a config.StagingCode of 0, which otherwise stands for 3+2.
	choosesCode bool
	hasLevel3   bool
}

// testCluster is a simulated cluster. Group i starts on nodes i+1 to i+5 of the ring.
type testCluster struct {
	*testing.T
	options    clusterOptions
	world      *sim.World
	main       *sim.Process
	network    *simnet.Network
	nodes      []*testNode
	histories  []*groupHistory
	initialMap *clustermap.Map
	currentMap *clustermap.Map
	// clockSampleCount counts the samples of all checkedClocks.
	clockSampleCount int
}

// runCluster runs scenario on a converged cluster, and returns the trace hash.
func runCluster(t *testing.T, seed uint64, options clusterOptions, scenario func(c *testCluster)) uint64 {
	t.Helper()
	c := &testCluster{T: t, options: options, world: sim.NewWorld(seed)}
	c.network = simnet.New(c.world)
	c.initialMap = &clustermap.Map{Version: 1, Settings: clustermap.Settings{RepairDelay: 3 * time.Second}}
	if options.hasLevel3 {
		c.initialMap.Settings.Level = clustermap.Level3
	}
	if !options.isCoded {
		c.options.config.StagingCode = 1
	} else if options.config.StagingCode == 0 && !options.choosesCode {
		c.options.config.StagingCode = maxDataCount
	}
	for index := range options.nodeCount {
		node := &testNode{id: clustermap.NodeID(index + 1), address: fmt.Sprint("node", index+1), ssdImage: c.formatSSD(), knownMap: c.initialMap}
		c.nodes = append(c.nodes, node)
		c.initialMap.Nodes = append(c.initialMap.Nodes, clustermap.Node{ID: node.id, Address: node.address, Incarnation: node.incarnation})
	}
	var shards []clustermap.Shard
	for index := range options.groupCount {
		shard := clustermap.Shard{ID: clustermap.ShardID(index)}
		for offset := range clustermap.VoterCount {
			shard.Nodes = append(shard.Nodes, c.nodes[(index+offset)%len(c.nodes)].id)
		}
		shards, c.histories = append(shards, shard), append(c.histories, &groupHistory{})
	}
	c.initialMap.Control, c.initialMap.Shards, c.currentMap = shards[0], shards[1:], c.initialMap
	if err := c.world.Run(time.Hour, func(main *sim.Process) {
		c.main = main
		c.startStoppedNodes()
		c.waitForConvergence()
		scenario(c)
	}); err != nil {
		t.Fatal(err)
	}
	return c.world.GetTraceHash()
}

func (c *testCluster) formatSSD() ssdImage {
	return ssdImage{c.world.Rand.Uint64() | 1, device.NewMemoryDisk(), kv.NewMemory()}
}

func (c *testCluster) sleepFor(duration time.Duration) { sched.Sleep(c.main, duration) }

func (c *testCluster) getRandomDuration(limit time.Duration) time.Duration {
	return time.Duration(c.world.Rand.Int64N(int64(limit)))
}

// newLogger prints with virtual times if REPLICATION_LOG is set.
func (c *testCluster) newLogger(node clustermap.NodeID) *slog.Logger {
	if os.Getenv("REPLICATION_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration(a.Key, c.world.Now())
		}
		return a
	}})).With("on", node)
}

func (c *testCluster) startNode(n *testNode) {
	if n.process != nil {
		return
	}
	process := c.world.NewProcess()
	n.process, n.application = process, &testApplication{store: n.store.Attach(process), histories: c.histories}
	endpoint, config := c.network.Attach(process, n.address, ""), c.options.config
	config.Scheduler, config.Logger, config.NodeID, config.Incarnation = process, c.newLogger(n.id), n.id, n.incarnation
	config.Disk, config.Store, config.Server, config.Transport = n.disk.Attach(process), n.application.store, endpoint, endpoint
	config.Application, config.Maps, config.PeerClocks = n.application, n, &checkedClocks{cluster: c, process: process}
	config.OnFailure = func(err error) {
		if !errors.Is(err, ErrRolledBack) || !n.mayRollBack {
			c.Fatalf("node %d failed at %v: %v", n.id, c.world.Now(), err)
		}
		c.main.Go(func() {
			if n.process == process {
				n.rollbackCount++
				c.wipeNode(n)
				c.startNode(n)
			}
		})
	}
	config.Logger.Debug("starting")
	process.Go(func() {
		host, err := Open(config)
		if err == nil {
			n.host, err = host, host.Bootstrap(c.initialMap)
		}
		if err != nil {
			config.OnFailure(err)
		}
	})
}

func (c *testCluster) startStoppedNodes() {
	for _, n := range c.nodes {
		c.startNode(n)
	}
}

// crashNode is a power loss.
func (c *testCluster) crashNode(n *testNode) {
	if n.process != nil {
		c.newLogger(n.id).Debug("crashing")
		n.process.Kill()
		n.process, n.host = nil, nil
		n.disk.Crash(c.world.Rand)
		n.store.Crash(c.world.Rand)
	}
}

func (c *testCluster) wipeNode(n *testNode) {
	c.crashNode(n)
	c.newLogger(n.id).Debug("wiping")
	n.ssdImage, n.knownMap, n.mayRollBack = c.formatSSD(), nil, false
}

func (c *testCluster) rollBackNode(n *testNode, image ssdImage) {
	c.crashNode(n)
	c.newLogger(n.id).Debug("rolling back")
	n.ssdImage, n.mayRollBack = image, true
	n.disk.Crash(c.world.Rand)
	n.store.Crash(c.world.Rand)
}

// changePlacement makes a new map, which no node knows until publishMap.
func (c *testCluster) changePlacement(group int, nodes []clustermap.NodeID) {
	next := *c.currentMap
	next.Version, next.Shards = next.Version+1, slices.Clone(next.Shards)
	next.GetShard(clustermap.ShardID(group)).Nodes = nodes
	c.currentMap = &next
}

func (c *testCluster) publishMap(nodes ...*testNode) {
	for _, n := range nodes {
		if n.knownMap = c.currentMap; n.host != nil {
			n.host.NotifyMapChanged()
		}
	}
}

func (n *testNode) getMachine(group int) *testMachine {
	if n.host == nil {
		return nil
	}
	return n.application.machines.get(clustermap.ShardID(group))
}

// findLeader returns the running node that serves the group in its highest term, or nil.
func (c *testCluster) findLeader(group int) *testNode {
	for _, n := range c.nodes {
		if m := n.getMachine(group); m != nil && m.term != 0 && m.term == c.histories[group].leadingTerm && !n.process.IsPaused() {
			return n
		}
	}
	return nil
}

// runOn runs a task in a node's process, and waits until it has returned or the node has crashed.
func (c *testCluster) runOn(n *testNode, task func(scheduler sched.Scheduler)) {
	done, process := c.main.NewSignal(), n.process
	process.Go(func() {
		task(process)
		done.Notify()
	})
	for !process.IsKilled() && !done.Wait(context.Background(), 200*time.Millisecond) {
		continue
	}
}

func (c *testCluster) commitProposal(group int, proposal Proposal) error {
	leader := c.findLeader(group)
	if leader == nil {
		return ErrNotLeader
	}
	return leader.getMachine(group).commitProposal(c.main, proposal)
}

func (c *testCluster) commitPuts(group, count, size int) {
	c.Helper()
	for range count {
		if err := c.commitProposal(group, newPut(c.world.Rand.Uint64(), size)); err != nil {
			c.Fatalf("put to group %d at %v: %v", group, c.world.Now(), err)
		}
	}
}

// waitUntil fails the test if check still returns an error after timeout.
func (c *testCluster) waitUntil(timeout time.Duration, check func() error) {
	c.Helper()
	for deadline := c.world.Now() + timeout; ; c.sleepFor(min(timeout/100, 50*time.Millisecond)) {
		if err := check(); err == nil {
			return
		} else if c.world.Now() >= deadline {
			c.Fatalf("at %v, after %v: %v\n%s", c.world.Now(), timeout, err, c.describeReplicas())
		}
	}
}

func (c *testCluster) describeReplicas() string {
	var text strings.Builder
	for _, n := range c.nodes {
		if n.host == nil {
			continue
		}
		fmt.Fprintf(&text, "node %d: %+v\n", n.id, n.host.GetJournalUsage())
		for _, r := range n.host.replicas.list() {
			table := r.table.Load()
			fmt.Fprintf(&text, "  group %d id %x state %d %v leader %x %+v applied %v log %d..%v verified %t live %b voters %x outgoing %b\n",
				r.key.shard, r.key.id, r.state, r.role, r.leaderID, r.hardState, r.applied, r.log.baseIndex, r.log.getLastID(),
				r.election.isVerified, table.getLiveSet(), table.listIDs(isVoter), table.outgoing)
		}
	}
	return text.String()
}

// countCopies returns the least number of running nodes whose loss leaves too little of a payload.
func (c *testCluster) countCopies(group int, reference PayloadRef) int {
	var tags []partTag
	for _, n := range c.nodes {
		if n.host != nil {
			tags = append(tags, n.host.getLocalTag(journal.PayloadID{Shard: clustermap.ShardID(group), Term: reference.Term, Index: reference.Index}))
		}
	}
	return countFailuresUntilLoss(tags)
}

// countFailuresUntilLoss tries every subset of tags.
func countFailuresUntilLoss(tags []partTag) int {
	leastCount := len(tags)
	for lost := range uint(1) << len(tags) {
		isDecodable, remaining := false, map[partTag]bool{}
		for index, tag := range tags {
			if lost>>index&1 == 0 && tag != noPart {
				remaining[tag] = true
				isDecodable = isDecodable || len(remaining) >= tag.getDataCount()
			}
		}
		if !isDecodable {
			leastCount = min(leastCount, bits.OnesCount(lost))
		}
	}
	return leastCount
}

// checkGroup requires the intended placement and leader, equal states, three copies of each
// retained payload, and no copy of any other applied payload.
func (c *testCluster) checkGroup(group int) error {
	placement, leader := c.currentMap.GetShard(clustermap.ShardID(group)).Nodes, c.findLeader(group)
	if leader == nil || leader.id != placement[0] {
		return errors.New("the first node of the placement does not lead")
	}
	status, retained := leader.getMachine(group).replica.GetStatus(), leader.getMachine(group).retained
	if !slices.Equal(status.Voters, slices.Sorted(slices.Values(placement))) || status.HealthyVoterCount != 5 || status.MinPayloadCopies != 3 ||
		len(leader.host.replicas.get(clustermap.ShardID(group)).table.Load().members) != 5 {
		return fmt.Errorf("status is %+v for placement %v", status, placement)
	}
	for _, n := range c.nodes {
		if n.host == nil {
			return fmt.Errorf("node %d is not running", n.id)
		}
		r, m := n.host.replicas.get(clustermap.ShardID(group)), n.getMachine(group)
		if isMember := slices.Contains(placement, n.id); isMember != (r != nil) || isMember && (m == nil || m.entryCount != len(c.histories[group].digests)) {
			return fmt.Errorf("node %d has a missing, lagging or removed replica", n.id)
		}
		for _, id := range n.host.listPayloads(clustermap.ShardID(group)) {
			if r == nil || id.Index <= r.applied.index && r.payloads.retained[id.Index].Term != id.Term {
				return fmt.Errorf("node %d holds released payload %+v", n.id, id)
			}
		}
	}
	for _, reference := range retained {
		if count := c.countCopies(group, reference); count < clustermap.PayloadCopyCount {
			return fmt.Errorf("payload %+v has %d copies", reference, count)
		}
	}
	return nil
}

func (c *testCluster) checkGroups(check func(group int) error) error {
	for group := range c.histories {
		if err := check(group); err != nil {
			return fmt.Errorf("group %d: %w", group, err)
		}
	}
	return nil
}

func (c *testCluster) waitForConvergence() {
	c.Helper()
	c.waitUntil(time.Minute, func() error { return c.checkGroups(c.checkGroup) })
}

// waitForWrites requires that every group commits a put within timeout.
func (c *testCluster) waitForWrites(timeout time.Duration) {
	c.Helper()
	isCommitted := make([]bool, len(c.histories))
	c.waitUntil(timeout, func() error {
		for group := range c.histories {
			if !isCommitted[group] {
				c.main.Go(func() {
					if c.commitProposal(group, newPut(1, 100)) == nil {
						isCommitted[group] = true
					}
				})
			}
		}
		if group := slices.Index(isCommitted, false); group >= 0 {
			return fmt.Errorf("group %d has committed nothing", group)
		}
		return nil
	})
}

// readAllPayloads requires that every leader can read all its retained payloads.
func (c *testCluster) readAllPayloads() {
	c.Helper()
	for group := range c.histories {
		c.waitUntil(5*time.Second, func() error {
			if c.findLeader(group) == nil {
				return ErrNotLeader
			}
			return nil
		})
		leader := c.findLeader(group)
		m := leader.getMachine(group)
		c.runOn(leader, func(sched.Scheduler) {
			for _, reference := range m.retained {
				if _, err := m.replica.ReadPayload(reference, 0, reference.Size, reference.Checksum, device.CauseRead); err != nil {
					c.Fatalf("group %d payload %+v: %v\n%s", group, reference, err, c.describeReplicas())
				}
			}
		})
	}
}
