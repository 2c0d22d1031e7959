package simtest

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

const defaultRecoverySeedCount = 18

// tileVersion is one acknowledged put, or a delete if content is nil.
type tileVersion struct {
	content []byte
	// sealedAt is when a leader's index was first seen to have the version in a stripe, or zero.
	acknowledgedAt, sealedAt time.Time
}

// randomRecovery is a recoveryScenario that keeps every version of each key.
type randomRecovery struct {
	*recoveryScenario
	random     *rand.Rand
	versions   map[string][]tileVersion
	slideCount int
	failedAt   time.Time
	// areCheckpointsFailing activates the partRejector of every node.
	areCheckpointsFailing bool
	// checkpointsFailedAt is when areCheckpointsFailing was set, or zero.
	checkpointsFailedAt time.Time
	// retained is nil unless the bucket has an undelete period.
	retained *retainedHistory
	// intactUntil has the time through which the recovery must have kept the changes of each key.
	intactUntil map[string]time.Time
}

func (r *randomRecovery) logEvent(format string, arguments ...any) {
	r.T.Helper()
	r.T.Logf("%v: %s", r.World.Now().Round(time.Millisecond), fmt.Sprintf(format, arguments...))
}

func (r *randomRecovery) chooseMachines(count int) (machines []*simcluster.Machine) {
	for _, index := range r.random.Perm(len(r.Machines))[:count] {
		machines = append(machines, r.Machines[index])
	}
	return machines
}

func (r *randomRecovery) sleepRandomly(limits ...time.Duration) {
	r.Sleep(time.Duration(r.random.Int64N(int64(choose(r.random, limits...)))))
}

func (r *randomRecovery) recordVersion(key string, content []byte) {
	if r.versions[key] == nil {
		r.versions[key] = []tileVersion{{}}
	}
	r.versions[key] = append(r.versions[key], tileVersion{content: content, acknowledgedAt: r.Main.WallTime()})
}

// recordSeals reads the index of every leader.
func (r *randomRecovery) recordSeals(absent []*simcluster.Machine) {
	for _, machine := range r.Machines {
		if slices.Contains(absent, machine) || machine.Node == nil {
			continue
		}
		for _, report := range machine.Node.Shards.GetReports() {
			index := tileindex.New(machine.Store.Attach(r.Main), report.Shard)
			r.Require(index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
				for key, versions := range r.versions {
					last, routingKey := &versions[len(versions)-1], tile.NewRoutingKey(simcluster.Bucket, key)
					entry, isFound := index.FindEntry(routingKey)
					if isFound && last.sealedAt.IsZero() && entry.Location.IsSealed() {
						last.sealedAt = r.Main.WallTime()
					}
				}
			}))
		}
	}
}

func (r *randomRecovery) writeSlide(number int) {
	tiles := r.newTiles(fmt.Sprint("slide-", number), choose(r.random, 3, 60, 150))
	r.slideCount = max(r.slideCount, number+1)
	r.putTiles(tiles)
	for _, written := range tiles {
		r.recordVersion(written.Key, written.Data)
	}
}

func (r *randomRecovery) deletePrefix(prefix string) {
	_, err := r.client.DeletePrefix(background, simcluster.Bucket, prefix, time.Time{})
	r.Require(err)
	for key := range r.versions {
		if strings.HasPrefix(key, prefix) {
			r.recordVersion(key, nil)
		}
	}
}

// runStep changes the tiles or the nodes. The puts cause splits.
func (r *randomRecovery) runStep() {
	slide := fmt.Sprint("slide-", r.random.IntN(r.slideCount), "/")
	step := choose(r.random, "put", "put", "put", "put", "overwrite", "delete", "purge", "growth", "drain")
	if r.retained != nil && r.random.IntN(3) == 0 {
		step = "slide delete"
	}
	r.logEvent("%s", step)
	defer r.takeSnapshot()
	switch step {
	case "slide delete":
		r.deleteSlide(slide)
	case "put":
		r.writeSlide(r.slideCount)
	case "overwrite":
		r.writeSlide(r.random.IntN(r.slideCount))
	case "delete":
		r.deletePrefix(fmt.Sprint(slide, "0", r.random.IntN(6)))
	case "purge":
		r.deletePrefix(slide)
		_, err := r.client.Purge(background, simcluster.Bucket, slide)
		r.logEvent("the purge returned %v", err)
		r.recordPurge(slide)
	case "growth":
		for range 1 + r.random.IntN(3) {
			r.AddMachine().Start()
			r.Sleep(2 * time.Second)
		}
	case "drain":
		_, err := r.Administer(control.AdminRequest{Action: control.DrainNode, Node: clustermap.NodeID(1 + r.random.IntN(len(r.Machines)))})
		r.logEvent("the drain returned %v", err)
	}
}

// removeSurvivors makes machines miss every change until the returned function is called.
func (r *randomRecovery) removeSurvivors(machines []*simcluster.Machine) (restore func()) {
	defer r.Sleep(2 * failoverTime)
	mode := choose(r.random, "pause", "stop", "partition")
	r.logEvent("%s of %v", mode, listAddresses(machines))
	switch mode {
	case "pause":
		return pauseMachines(machines)
	case "stop":
		for _, machine := range machines {
			machine.Kill()
		}
		return func() { startIfStopped(machines...) }
	}
	r.Network.Partition(listAddresses(machines), listAddresses(r.excludeMachines(machines)))
	return r.Network.Heal
}

func (s *recoveryScenario) excludeMachines(excluded []*simcluster.Machine) []*simcluster.Machine {
	return slices.DeleteFunc(slices.Clone(s.Machines), func(machine *simcluster.Machine) bool { return slices.Contains(excluded, machine) })
}

// runFaultyRecovery runs the command with a broken link, and cuts its power and that of some machines after its first change.
func (r *randomRecovery) runFaultyRecovery() {
	if pair := listAddresses(r.chooseMachines(2)); r.random.IntN(3) == 0 {
		r.logEvent("the link of %v is broken", pair)
		r.Network.Partition(pair[:1], pair[1:])
	}
	process, isDone, generationSum := r.World.NewProcess(), false, sumGenerations(r.findNewestMap())
	command := r.newNodeCommand(process, io.Discard)
	process.Go(func() {
		r.logEvent("recover returned %v", command.Recover(background, true))
		isDone = true
	})
	for range 1 + r.random.IntN(2) {
		for !isDone && sumGenerations(r.findNewestMap()) == generationSum {
			r.Sleep(time.Millisecond)
		}
		generationSum = sumGenerations(r.findNewestMap())
	}
	r.sleepRandomly(5*time.Millisecond, 50*time.Millisecond, 2*time.Second)
	process.Kill()
	killed := r.chooseMachines(choose(r.random, 0, 1, 3, len(r.Machines)))
	r.logEvent("recover is interrupted, with %v", listAddresses(killed))
	for _, machine := range killed {
		machine.Kill()
	}
	r.Network.Heal()
	startIfStopped(r.Machines...)
	r.sleepRandomly(time.Second, 30*time.Second)
}

// damageSSDs empties the SSDs of machines, or makes some or all of them set their state aside. Up to two lose their capacity disks too.
func (r *randomRecovery) damageSSDs(machines []*simcluster.Machine) {
	setAsideCount := choose(r.random, 0, 0, 0, 1, 3, len(machines))
	r.logEvent("%v lose their SSDs, and the first %d set them aside", listAddresses(machines), setAsideCount)
	r.failedAt = r.Main.WallTime()
	for index, machine := range machines {
		if machine.Kill(); index < setAsideCount {
			machine.SSD.CorruptBytes("journal.manifest", 0, 2*device.BlockSize)
		} else {
			machine.WipeSSD()
		}
	}
	for _, machine := range machines[len(machines)-choose(r.random, 0, 0, 1, 2):] {
		r.logEvent("%s loses its capacity disks", machine.Address)
		machine.WipeCapacityDisks()
	}
	startIfStopped(machines...)
}

// finishRecovery abandons the shards that the command asks for. requireVersions allows that only just after their first seal.
func (r *randomRecovery) finishRecovery() {
	var output strings.Builder
	command := r.newNodeCommand(r.Main, &output)
	err := command.Recover(background, true)
	for _, match := range regexp.MustCompile(`--abandon-shard (\d+)`).FindAllStringSubmatch(fmt.Sprint(err), -1) {
		id, parseErr := strconv.Atoi(match[1])
		r.Require(parseErr)
		command.AbandonedShards = append(command.AbandonedShards, clustermap.ShardID(id))
	}
	if len(command.AbandonedShards) > 0 {
		err = command.Recover(background, true)
	}
	r.logEvent("%s", &output)
	r.Require(err)
}

// requireVersions requires that each tile has its version of the recovery's time or a later one, and that it is
// readable if that version was sealed and is the last. It deletes the unreadable tiles.
func (r *randomRecovery) requireVersions() {
	current, isSealed := r.findNewestMap(), map[string]bool{}
	for key, versions := range r.versions {
		record, intactUntil := current.FindShard(tile.NewRoutingKey(simcluster.Bucket, key)), r.Main.WallTime()
		for ; record != nil && record.ID != 0; record = current.GetShard(record.SplitFrom) {
			// The child of a split after the recovery has bootstrap nodes.
			if record.Recovery.Generation > 0 && len(record.BootstrapNodes) == 0 {
				intactUntil = record.Recovery.IntactUntil
				break
			}
		}
		// The printed time may be early only if no seal has had time to reach a checkpoint since.
		if last := versions[len(versions)-1]; !last.sealedAt.IsZero() && cmp.Or(r.checkpointsFailedAt, r.failedAt).Sub(last.sealedAt) > checkpoint.MaxDelay {
			intactUntil = r.failedAt
		}
		for r.intactUntil[key] = intactUntil; len(versions) > 1 && versions[1].acknowledgedAt.Before(intactUntil); {
			versions = versions[1:]
		}
		isSealed[key] = len(versions) == 1 && !versions[0].sealedAt.IsZero() && versions[0].sealedAt.Before(intactUntil)
		r.allowed[key] = nil
		for _, version := range versions {
			r.allowed[key] = append(r.allowed[key], version.content)
		}
	}
	unreadable := r.requireListed()
	r.requireListing()
	for _, key := range unreadable {
		if isSealed[key] {
			r.Fatalf("tile %s is unreadable, but was sealed before the printed time", key)
		}
		r.deleteTile(key)
	}
}

func (r *randomRecovery) run(endsWithCompaction bool) {
	r.writeSlide(0)
	r.takeSnapshot()
	r.Sleep(checkpointTime)
	r.recordSeals(nil)
	r.Sleep(choose(r.random, 0, checkpoint.MaxDelay))
	var absent []*simcluster.Machine
	restore, stepCount := func() {}, 4+r.random.IntN(10)
	absenceStep := r.random.IntN(stepCount + 2)
	for step := range stepCount {
		if step == absenceStep {
			absent = r.chooseMachines(1 + r.random.IntN(2))
			restore = r.removeSurvivors(absent)
		}
		r.runStep()
		r.sleepRandomly(time.Second, time.Second, 10*time.Second)
		r.recordSeals(absent)
	}
	lost := r.excludeMachines(absent)
	r.random.Shuffle(len(lost), func(a, b int) { lost[a], lost[b] = lost[b], lost[a] })
	if endsWithCompaction {
		r.provokeCompaction(absent)
	} else {
		lost = lost[:choose(r.random, len(lost), 3+r.random.IntN(len(lost)-2))]
	}
	r.damageSSDs(lost)
	r.areCheckpointsFailing = false
	restore()
	r.sleepRandomly(time.Second, 30*time.Second)
	for range r.random.IntN(3) {
		r.runFaultyRecovery()
	}
	r.finishRecovery()
	r.client = r.Dial(r.Main, "later-client:1")
	// A blank machine may have joined as a new node, and the health waits for the repair of its predecessor.
	_, err := r.Administer(control.AdminRequest{Action: control.ChangeSettings, Settings: clustermap.Settings{RepairDelay: 5 * time.Second}})
	r.Require(err)
	r.Sleep(20 * time.Second)
	r.WaitForStatus("the end of all splits", time.Minute, func(*status.Status) bool { return len(r.findNewestMap().PendingShards) == 0 })
	if r.requireVersions(); r.retained != nil {
		r.requireRestores()
	}
	r.writeSlide(r.slideCount)
	waitForSlideRecords(r.Cluster, r.findNewestMap)
	r.verifyAfterUndo(0)
}

// TestRandomRecoveries loses three or more SSDs after random splits, drains, growth and purges. Even seeds lose
// the SSD of every reachable machine, just after a compaction. Some seeds retain and restore deleted tiles.
func TestRandomRecoveries(t *testing.T) {
	t.Parallel()
	first, last := getSeedRange(t)
	if os.Getenv("STRIPESEAL_SEEDS") == "" {
		last = defaultRecoverySeedCount
	}
	sched.RunLimited(sched.Real{}, int(last-first+1), runtime.GOMAXPROCS(0), func(index int) {
		seed := first + uint64(index)
		random := rand.New(rand.NewPCG(seed, 0))
		options := simcluster.Options{
			Seed: seed, NodeCount: choose(random, 5, 6, 7, 9), ShardCount: choose(random, 1, 1, 3),
			Settings: clustermap.Settings{ChunkSize: 16 << 10, RepairDelay: choose(random, 5*time.Second, time.Hour), ReclaimTime: 4 * time.Second},
		}
		splitTileCount := choose[int64](random, 100, 250)
		r := &randomRecovery{random: random, versions: map[string][]tileVersion{}, intactUntil: map[string]time.Time{}}
		slideIndex := drawSlideIndexOptions(&options)
		options.Configure = func(config *node.Config) {
			config.SlideIndex = slideIndex
			config.SplitTileCount, config.Transport = splitTileCount, partRejector{config.Transport, &r.areCheckpointsFailing}
		}
		runSeedSubtest(t, seed, func(t *testing.T) {
			simcluster.Run(t, options, func(c *simcluster.Cluster) {
				r.recoveryScenario = &recoveryScenario{Cluster: c, client: c.Initialize(), allowed: map[string][][]byte{}}
				if hasUndeletePeriod(seed) {
					r.retained = &retainedHistory{purgedAt: map[string]time.Time{}}
					r.setUndeletePeriod(day)
				}
				r.run(seed%2 == 0)
			})
		})
	})
}
