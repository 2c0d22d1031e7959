package simtest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/recovery"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/simcluster"
)

// recoveryScenario is a cluster and the record of its acknowledged puts and deletes.
type recoveryScenario struct {
	*simcluster.Cluster
	client *client.Client
	// allowed has the contents that a read of each key may return. nil means that the tile is not found.
	allowed map[string][][]byte
}

// runRecoveryScenario runs the seeds 1 and 2, or only options.Seed if that is set. STRIPESEAL_SEEDS overrides both.
func runRecoveryScenario(t *testing.T, options simcluster.Options, scenario func(s *recoveryScenario)) {
	t.Parallel()
	first, last := getSeedRange(t)
	if os.Getenv("STRIPESEAL_SEEDS") == "" {
		first, last = cmp.Or(options.Seed, 1), cmp.Or(options.Seed, 2)
	}
	for options.Seed = first; options.Seed <= last; options.Seed++ {
		simcluster.Run(t, options, func(c *simcluster.Cluster) {
			s := &recoveryScenario{Cluster: c, client: c.Initialize(), allowed: map[string][][]byte{}}
			s.writeSlides("old")
			scenario(s)
		})
	}
}

func (s *recoveryScenario) newTiles(slide string, count int) (tiles []client.Tile) {
	for index := range count {
		key := fmt.Sprintf("%s/%03d", slide, index)
		tiles = append(tiles, client.Tile{Key: key, Data: bytes.Repeat(fmt.Appendf(nil, "<%s %v>", key, s.World.Now()), 200)})
	}
	return tiles
}

func (s *recoveryScenario) putTiles(tiles []client.Tile) {
	s.T.Helper()
	for index, result := range s.client.PutBatch(background, simcluster.Bucket, tiles) {
		s.Require(result.Err)
		s.allowed[tiles[index].Key] = [][]byte{tiles[index].Data}
	}
}

func (s *recoveryScenario) deleteTile(key string) {
	s.T.Helper()
	s.Require(s.client.Delete(background, simcluster.Bucket, key))
	s.allowed[key] = [][]byte{nil}
}

// writeSlides leaves sealed, staged and deleted tiles in every shard, and waits until all replicas have them.
func (s *recoveryScenario) writeSlides(name string) {
	s.T.Helper()
	for number := range 6 {
		tiles := s.newTiles(fmt.Sprint(name, "-", number), 100)
		s.putTiles(tiles)
		s.Sleep(time.Second)
		s.deleteTile(tiles[1].Key)
		s.deleteTile(tiles[99].Key)
	}
	s.Sleep(2 * time.Second)
}

// startWriter overwrites and deletes keys until the returned function is called. Any of its last changes may be lost.
func (s *recoveryScenario) startWriter() (stop func()) {
	var stopped, done sched.Event
	s.Main.Go(func() {
		defer done.Set()
		for round := 0; !stopped.IsSet(); round++ {
			written := s.newTiles(fmt.Sprint("busy-", round%5), 1)[0]
			if s.allowed[written.Key] == nil {
				s.allowed[written.Key] = [][]byte{nil}
			}
			s.allowed[written.Key] = append(s.allowed[written.Key], written.Data)
			_, _ = s.client.Put(background, simcluster.Bucket, written)
			if round%3 == 0 {
				_ = s.client.Delete(background, simcluster.Bucket, written.Key)
			}
		}
	})
	s.Sleep(50*time.Millisecond + time.Duration(s.World.Rand.IntN(200))*time.Millisecond)
	return func() {
		stopped.Set()
		done.Wait(background, s.Main, sched.Forever)
	}
}

// chooseMembers returns count random members of a group.
func (s *recoveryScenario) chooseMembers(id clustermap.ShardID, count int) (machines []*simcluster.Machine) {
	index := slices.IndexFunc(s.Machines, func(machine *simcluster.Machine) bool { return machine.IsRunning() && machine.Node != nil })
	nodes := s.Machines[index].Node.Agent.GetMap().GetShard(id).Nodes
	for _, position := range s.World.Rand.Perm(len(nodes))[:count] {
		machines = append(machines, s.Machines[nodes[position]-1])
	}
	return machines
}

// failUnderLoad cuts the power of machines at once, during writes, and then calls damage for each.
func (s *recoveryScenario) failUnderLoad(machines []*simcluster.Machine, damage func(*simcluster.Machine)) {
	stop := s.startWriter()
	for _, machine := range machines {
		machine.Kill()
		damage(machine)
	}
	stop()
}

func (s *recoveryScenario) newCommand(output *strings.Builder) *recovery.Command {
	return &recovery.Command{Scheduler: s.Main, Transport: s.Operator, Addresses: s.GetAddresses(), Output: output}
}

var abandonFlagPattern = regexp.MustCompile(` --abandon-node ([0-9]+)`)

// recoverAsPrinted runs command. If that is refused for stopped nodes, it runs the command that the refusal prints.
func recoverAsPrinted(command *recovery.Command, isApproved bool) error {
	err := command.Recover(background, isApproved)
	if err == nil || !strings.Contains(err.Error(), "with their capacity disks, or abandon") {
		return err
	}
	for _, match := range abandonFlagPattern.FindAllStringSubmatch(err.Error(), -1) {
		id, _ := strconv.Atoi(match[1]) // The pattern has matched only digits.
		command.AbandonedNodes = append(command.AbandonedNodes, clustermap.NodeID(id))
	}
	return command.Recover(background, isApproved)
}

func (s *recoveryScenario) runRecovery(isApproved bool, expectedTexts ...string) {
	s.T.Helper()
	var output strings.Builder
	err := recoverAsPrinted(s.newCommand(&output), isApproved)
	if err != nil || slices.ContainsFunc(expectedTexts, func(text string) bool { return !strings.Contains(output.String(), text) }) {
		s.Fatalf("recover returned %v, expected no error and %q in its output:\n%s", err, expectedTexts, &output)
	}
}

// readAll fails the test after a wrong answer, and returns the keys that give an error.
func (s *recoveryScenario) readAll() (unreadable []string) {
	s.T.Helper()
	for _, key := range slices.Sorted(maps.Keys(s.allowed)) {
		data, _, err := s.client.Get(background, simcluster.Bucket, key)
		switch {
		case err != nil && !errors.Is(err, client.ErrNotFound):
			unreadable = append(unreadable, key)
		case !slices.ContainsFunc(s.allowed[key], func(allowed []byte) bool { return bytes.Equal(allowed, data) && (allowed == nil) == (err != nil) }):
			s.Fatalf("tile %s gave a wrong answer: %.40q, with error %v", key, data, err)
		default:
			s.allowed[key] = [][]byte{data}
		}
	}
	return unreadable
}

// requireListed returns the unreadable tiles, which must be exactly the listed ones.
func (s *recoveryScenario) requireListed() []string {
	s.T.Helper()
	var listed []string
	s.Require(s.newCommand(nil).VisitUnreadable(background, func(_, key string) { listed = append(listed, key) }))
	slices.Sort(listed)
	if unreadable := s.readAll(); !slices.Equal(listed, unreadable) {
		s.Fatalf("the listed tiles are %q, but the unreadable ones are %q", listed, unreadable)
	}
	return listed
}

// requireLostCount also requires that the health is ok exactly if expected is 0.
func (s *recoveryScenario) requireLostCount(expected int) {
	s.T.Helper()
	s.WaitForStatus(fmt.Sprint(expected, " lost tiles"), time.Minute, func(current *status.Status) bool {
		return current.IsOKExceptForLostTiles() && current.LostTileCount == int64(expected) && (current.Health == status.HealthOK) == (expected == 0)
	})
}

// verifyRecovered requires that at most stagedBytes are unreadable. It replaces two thirds of those tiles, and
// requires that seals continue, and that all other tiles survive two more failures.
func (s *recoveryScenario) verifyRecovered(stagedBytes int64) {
	s.T.Helper()
	s.WaitUntilHealthy()
	unreadable := s.requireListed()
	s.requireLostCount(len(unreadable))
	var lostBytes int64
	for index, key := range unreadable {
		if strings.HasPrefix(key, "old-") {
			lostBytes += int64(len(s.allowed[key][0]))
		}
		switch index % 3 {
		case 0:
			s.deleteTile(key)
		case 1:
			s.putTiles([]client.Tile{{Key: key, Data: []byte("scanned again")}})
		}
	}
	if lostBytes > stagedBytes {
		s.Fatalf("%d bytes of tiles are lost, but only %d were staged", lostBytes, stagedBytes)
	}
	s.requireLostCount(len(unreadable) / 3)
	before := s.GetStatus()
	s.writeSlides("new")
	s.WaitForStatus("new seals", time.Minute, func(current *status.Status) bool {
		// The count of segments need not grow, because those that the replaced tiles have emptied are freed meanwhile.
		return current.IsOKExceptForLostTiles() && before.HasLogicalTotals && current.LogicalBytesSealed > before.LogicalBytesSealed
	})
	s.runRecovery(true, "Every group has a quorum")
	for _, machine := range s.chooseMembers(1, 2) {
		machine.Destroy()
	}
	s.Sleep(failoverTime)
	if remaining := s.readAll(); len(remaining) != len(unreadable)/3 {
		s.Fatalf("%d tiles are unreadable, expected the %d that were not replaced", len(remaining), len(unreadable)/3)
	}
}

func (s *recoveryScenario) requireControlGroup() {
	s.T.Helper()
	s.Require(s.client.CreateBucket(background, fmt.Sprint("bucket-", s.World.Now().Milliseconds())))
}

func TestRecoveryFromLostSSDs(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		nodeCount, lostCount int
		group                clustermap.ShardID
	}{{5, 3, 0}, {5, 4, 0}, {7, 3, 0}, {12, 3, 2}, {12, 4, 0}} {
		t.Run(fmt.Sprintf("%d-of-group-%d-in-%d-nodes", test.lostCount, test.group, test.nodeCount), func(t *testing.T) {
			runRecoveryScenario(t, simcluster.Options{NodeCount: test.nodeCount}, func(s *recoveryScenario) {
				stagedBytes, lost := s.GetStatus().StagedBytes, s.chooseMembers(test.group, test.lostCount)
				s.failUnderLoad(lost, (*simcluster.Machine).WipeSSD)
				startIfStopped(lost...)
				s.runRecovery(false, "CAN RETURN", "Nothing has been changed")
				if health := s.GetStatus().Health; health != status.HealthUnavailable {
					s.Fatalf("health is %s after the plan, expected unavailable", health)
				}
				s.runRecovery(true, "Recovered groups")
				s.requireControlGroup()
				s.verifyRecovered(stagedBytes)
			})
		})
	}
}

func TestRecoveryRefusesGroupsWithAQuorum(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{}, func(s *recoveryScenario) {
		stopped := s.chooseMembers(1, 2)
		s.failUnderLoad(stopped, func(*simcluster.Machine) {})
		s.runRecovery(true, "Every group has a quorum")
		startIfStopped(stopped...)
		s.verifyRecovered(0)
	})
}

// No tile may be lost, since the set-aside journals have every fragment.
func TestRecoveryFromSetAsideState(t *testing.T) {
	t.Parallel()
	corruptJournal := func(machine *simcluster.Machine) { machine.SSD.CorruptBytes("journal.manifest", 0, 2*device.BlockSize) }
	for _, test := range []struct {
		name   string
		count  int
		damage func(*simcluster.Machine)
	}{
		{"three-journals", 3, corruptJournal},
		{"five-journals", 5, corruptJournal},
		{"four-indexes", 4, func(machine *simcluster.Machine) { machine.Store = kv.NewMemory() }},
	} {
		t.Run(test.name, func(t *testing.T) {
			runRecoveryScenario(t, simcluster.Options{NodeCount: 8}, func(s *recoveryScenario) {
				damaged := s.chooseMembers(1, test.count)
				s.failUnderLoad(damaged, test.damage)
				startIfStopped(damaged...)
				s.runRecovery(true, "Recovered groups")
				s.verifyRecovered(0)
			})
		})
	}
}

// The old members keep their SSDs, and are a quorum of the control group and of a shard when they return.
func TestRevokedMembersDoNoHarm(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name        string
		isRestarted bool
		// fenceTime is shorter than an election for nodes that restart.
		fenceTime time.Duration
	}{{"restarted", true, 50 * time.Millisecond}, {"paused", false, time.Second}} {
		t.Run(test.name, func(t *testing.T) {
			runRecoveryScenario(t, simcluster.Options{NodeCount: 9}, func(s *recoveryScenario) {
				// With their leader among them, their heartbeats succeed without any other node.
				before := s.GetStatus()
				stagedBytes, leader := before.StagedBytes, s.Machines[before.ControlLeader-1]
				followers := slices.DeleteFunc(s.chooseMembers(0, 5), func(machine *simcluster.Machine) bool { return machine == leader })
				absent := []*simcluster.Machine{leader, followers[0], followers[1]}
				for _, machine := range absent {
					machine.Process.Pause()
				}
				s.runRecovery(true, "fenced permanently")
				s.requireControlGroup()
				for number := range 6 {
					s.deleteTile(fmt.Sprintf("old-%d/002", number))
				}
				for _, machine := range absent {
					if test.isRestarted {
						machine.Kill()
						machine.Start()
					} else {
						machine.Process.Resume()
					}
				}
				s.Sleep(test.fenceTime)
				for _, machine := range absent {
					if !errors.Is(machine.Failure, replication.ErrRolledBack) {
						s.Fatalf("the failure of %s is %v, expected ErrRolledBack", machine.Address, machine.Failure)
					}
				}
				s.verifyRecovered(stagedBytes)
			})
		})
	}
}

// interruptRecovery starts a recovery, and cuts the power of its command and of all machines soon after its first change.
func (s *recoveryScenario) interruptRecovery(accessKey string, nodeSecrets ...string) {
	interrupted := s.World.NewProcess()
	command := &recovery.Command{
		Scheduler: interrupted, Transport: s.Network.Attach(interrupted, "operator:1", accessKey), Addresses: s.GetAddresses(),
		Output: io.Discard, NodeSecrets: nodeSecrets,
	}
	generationSum := sumGenerations(s.findNewestMap())
	interrupted.Go(func() { _ = command.Recover(background, true) })
	// The first change of the map is followed by the bootstrap of the control group, and a later one by the shards' snapshots.
	for sumGenerations(s.findNewestMap()) == generationSum {
		s.Sleep(time.Millisecond)
	}
	s.Sleep(time.Duration(s.World.Rand.IntN(60)) * time.Millisecond)
	interrupted.Kill()
	for _, machine := range s.Machines {
		machine.Kill()
	}
	startIfStopped(s.Machines...)
}

func TestInterruptedRecoveryIsRunAgain(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{}, func(s *recoveryScenario) {
		stagedBytes, lost := s.GetStatus().StagedBytes, s.chooseMembers(0, 3)
		s.failUnderLoad(lost, (*simcluster.Machine).WipeSSD)
		startIfStopped(lost...)
		for range 2 {
			s.interruptRecovery(simcluster.AccessKey)
			s.Sleep(time.Second)
		}
		s.runRecovery(true, "interrupted before its report", "Recovered groups")
		s.verifyRecovered(stagedBytes)
	})
}

func (s *recoveryScenario) findNewestMap() *clustermap.Map {
	newest := &clustermap.Map{}
	for _, machine := range s.Machines {
		if machine.Node != nil && machine.Node.Agent.GetMap().Version > newest.Version {
			newest = machine.Node.Agent.GetMap()
		}
	}
	return newest
}

func sumGenerations(current *clustermap.Map) clustermap.Generation {
	sum := current.Control.Recovery.Generation
	for _, shard := range current.Shards {
		sum += shard.Recovery.Generation
	}
	return sum
}

func TestAllNodesReturnAtNewAddresses(t *testing.T) {
	options := simcluster.Options{NodeCount: 12, Configure: func(config *node.Config) { config.Seeds = config.Seeds[10:] }}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.failUnderLoad(s.Machines, func(machine *simcluster.Machine) { machine.Address = "moved-" + machine.Address })
		startIfStopped(s.Machines...)
		s.WaitUntilHealthy()
		s.client = s.Dial(s.Main, "client:2")
		s.requireControlGroup()
		s.verifyRecovered(0)
	})
}
