package simtest

import (
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/testing/simcluster"
)

const (
	defaultSeedCount = 48
	// Any range of completeSeedCount seeds reaches every expected event: the rarest occurs in about one seed of 16.
	completeSeedCount  = 300
	extensionSeedCount = 16
	// hangTimeout is the wall time after which a seed counts as deadlocked.
	hangTimeout = 10 * time.Minute
)

// expectedEvents must each occur in any range of completeSeedCount. A shorter range that has seeds 1 to
// defaultSeedCount is extended until they have, because any change of the product redraws all schedules.
var expectedEvents = []string{
	"wrote chunks for seal", "wrote chunks for compaction", "wrote chunks for repair", "wrote chunks for rebalance", "wrote chunks for purge", "wrote chunks for checkpoint",
	"shard has split", "split into several parts", "finished a job: catalog cleanup", "finished a job: restage", "finished a job: layout refresh",
	"restored the slot table from its copy", "finished a job: placement load", "finished a job: candidate load", "finished a job: repair plan",
	"finished a job: compaction", "installed a snapshot", "destroyed a removed replica", "freed orphan chunks",
	"detected a rollback", "detected a corrupt SSD", "found a corrupt chunk", "dropped a corrupt payload",
	"rebuilding the slot table from chunk headers", "capacity disk is out of service", "capacity disk has resumed", "the SSD has resumed",
	"drained a node", "added a node", "removed a node", "started a rebalance", "verified a purge",
	"finalized an upgrade", "refused a finalization", "writes are accepted again",
	"checked survivable failures: 1", "checked survivable failures: 2", "checked a drained node", "checked an approval of check-stop",
	"swapped two addresses", "cancelled a drain after a split", "demoted a node: slow",
	"wrote chunks for index", "copied blocks of a slide index", "deleting blocks of a slide index", "moved the pages of a listing table",
	"restored a tile", "restore deleted a tile", "finished a job: version expiry", "retaining blocks", "restoring retained blocks",
	"abandoned signed write", "resent write", "ticketed write", directoryDeleteAPI,
	expiredCursorEvent, spanningCompletionEvent, "pacing the batches to distant peers",
	"outcome ok", "outcome unknown", "outcome refused", "outcome condition_failed",
}

// TestMain trades memory for fewer collections, which otherwise take half of the CPU time.
func TestMain(m *testing.M) {
	const memoryLimitPerCore = 768 << 20
	debug.SetGCPercent(400)
	// A negative argument reads the limit, which GOMEMLIMIT may have set lower.
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(max(runtime.GOMAXPROCS(0), 8))*memoryLimitPerCore))
	os.Exit(m.Run())
}

// drawOptions returns a cluster whose limits are so low that every background job runs.
func drawOptions(seed uint64, faults []fault, random *rand.Rand) (simcluster.Options, string) {
	options := simcluster.Options{
		Seed: seed, NodeCount: choose(random, 5, 5, 6, 6, 7, 7, 8, 9), ShardCount: choose(random, 1, 1, 2, 3, 5),
		CapacityDiskCount: choose(random, 1, 1, 2, 3), IsThrottled: random.IntN(3) == 0,
		Settings: clustermap.Settings{
			ChunkSize: choose(random, 16<<10, 16<<10, 32<<10, 128<<10), RepairDelay: choose(random, 200*time.Millisecond, time.Second, 4*time.Second),
			ReclaimTime: choose(random, time.Second, 5*time.Second), Level: getInitialLevel(seed),
		},
	}
	if random.IntN(16) == 0 {
		options.NodeCount = 10 + random.IntN(15)
	}
	limits := struct {
		journalCapacity, extentSize, truncationLogSize, payloadCacheSize, cacheSize, splitTileCount, splitLoad int64
		rackSize, snapshotChunkSize                                                                            int
		scrubPeriod                                                                                            time.Duration
	}{
		journalCapacity: choose[int64](random, 4<<20, 8<<20, 64<<20), extentSize: choose[int64](random, 32<<10, 256<<10),
		truncationLogSize: choose[int64](random, 2<<10, 32<<10, 0), payloadCacheSize: choose[int64](random, -1, -1, 0),
		cacheSize: choose[int64](random, 1, 1<<20), splitTileCount: choose[int64](random, 60, 150, 0), snapshotChunkSize: choose(random, 512, 0),
		splitLoad: choose[int64](random, 100, 300, 0, 0), rackSize: choose(random, 2, 3, 100, 100),
	}
	if hasFault(faults, "bit rot") || hasFault(faults, "bad sector") || hasRollback(faults) {
		limits.scrubPeriod = scrubPeriod
	}
	slideIndex := drawSlideIndexOptions(&options)
	historyLimits := writehistory.Limits{RecordSize: choose(random, 1, 300, 0), GenerationWriteCount: choose(random, 2, 20, 200, 0, 0)}
	description := fmt.Sprintf("%d nodes, %d shards, %d capacity disks, throttled: %v, %+v, %+v, %+v",
		options.NodeCount, options.ShardCount, options.CapacityDiskCount, options.IsThrottled, options.Settings, limits, historyLimits)
	options.Configure = func(config *node.Config) {
		assignRack(config, limits.rackSize)
		// The smallest copy area would exceed the reserve of the disks that some tests fill.
		config.MinTableCopyDiskSize = int64(seed%2) * (64 << 20)
		config.HistoryLimits, config.SlideIndex = historyLimits, slideIndex
		config.ChangeLogLimits.Size = getChangeLogSize(seed)
		if seed%4 == 1 {
			config.ChangeLogLimits.OutboxSize = 512
		}
		config.JournalCapacity, config.JournalExtentSize, config.TruncationLogSize = limits.journalCapacity, limits.extentSize, limits.truncationLogSize
		config.PayloadCacheSize, config.CacheSize, config.SplitTileCount = limits.payloadCacheSize, limits.cacheSize, limits.splitTileCount
		config.SplitLoad, config.SnapshotChunkSize, config.ScrubPeriod = limits.splitLoad, limits.snapshotChunkSize, limits.scrubPeriod
		if seed%4 == 2 {
			// The clients are too few to exhaust the credit for decodes.
			config.DecodeBudget = &admission.AvoidanceBudget{}
			config.DecodeBudget.TakeCredit(admission.AvoidByDecode, 1<<50, 0)
		}
		if seed%4 == 3 {
			// Machines whose speeds keep changing pass on their busy shards.
			config.MeasureMachine = func(float64) (busyShare, stolenShare float64) {
				period := uint32(config.Scheduler.Now() / (10 * time.Second))
				return 1, float64((period + crc32.ChecksumIEEE([]byte(config.Location.Address))) % 2)
			}
		}
	}
	return options, description
}

// runSeed runs rounds of a random subset of the faults, under load.
func runSeed(t *testing.T, seed uint64) *trial {
	random := rand.New(rand.NewPCG(seed, 0))
	var faults []fault
	for share := choose(random, 0.3, 0.6, 1); len(faults) == 0; {
		faults = slices.DeleteFunc(slices.Clone(allFaults), func(fault) bool { return random.Float64() >= share })
	}
	options, description := drawOptions(seed, faults, random)
	return runTrial(t, options, func(r *trial) {
		r.logEvent("%s", description)
		if seed%7 < 2 {
			r.Network.SetBaseLatency(remoteLatency)
		}
		r.idleReader = &caller{trial: r, process: r.Main, client: r.Dial(r.Main, "reader:1")}
		if hasFault(faults, "wrong leader clock") || hasFault(faults, "common clock step") {
			r.setDistantLifecycleRules()
		}
		load := r.startWorkload()
		load.startS3Callers()
		scanner := load.startScanner()
		feed := load.startFeedWorkload(seed)
		var restores *restoreWorkload
		if options.Settings.Level == clustermap.LatestLevel && seed%2 == 0 {
			restores = load.startRestores(time.Second)
		}
		load.startRefusalCheck()
		load.startRedundancyCheck()
		if options.Settings.Level < clustermap.LatestLevel {
			r.startFinalization()
		}
		r.Sleep(r.drawDuration(3 * time.Second))
		for range 1 + r.random.IntN(3) {
			r.runRound(faults, load.callers)
		}
		load.stop()
		r.Sleep(max(maxMessageDelay, r.lastDeliveryAt-r.World.Now()))
		feed.verifyFeed()
		scanner.verifyCompletions()
		if restores != nil {
			restores.verifyRestores()
		}
		if seed%4 == 1 {
			r.verifyCheckpoints()
		}
		r.verifyCluster()
		r.verifySlideRecords()
	})
}

// getSeedRange parses STRIPESEAL_SEEDS, which is one seed or FIRST-LAST.
func getSeedRange(t *testing.T) (first, last uint64) {
	text := os.Getenv("STRIPESEAL_SEEDS")
	if text == "" {
		return 1, defaultSeedCount
	}
	if !strings.Contains(text, "-") {
		text += "-" + text
	}
	if _, err := fmt.Sscanf(text, "%d-%d", &first, &last); err != nil || first > last {
		t.Fatalf("STRIPESEAL_SEEDS is %q, expected a seed or FIRST-LAST", os.Getenv("STRIPESEAL_SEEDS"))
	}
	return first, last
}

// runSubtest turns a panic of the product into a failure, and reports whether the subtest passed.
func runSubtest(t *testing.T, name string, test func(t *testing.T)) bool {
	defer time.AfterFunc(hangTimeout, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s/%s has not finished within %v", t.Name(), name, hangTimeout))
	}).Stop()
	return t.Run(name, func(t *testing.T) {
		defer func() {
			if value := recover(); value != nil {
				t.Errorf("panic: %v\n%s", value, debug.Stack())
			}
		}()
		test(t)
	})
}

// runSeedSubtest prints a failed seed at once, for test/mutations/run.
func runSeedSubtest(t *testing.T, seed uint64, test func(t *testing.T)) bool {
	hasPassed := runSubtest(t, fmt.Sprint("seed-", seed), test)
	if !hasPassed {
		fmt.Printf("seed %d failed\n", seed)
	}
	return hasPassed
}

// TestRandomFaults runs GOMAXPROCS seeds at a time, and prints a summary in one line.
func TestRandomFaults(t *testing.T) {
	first, last := getSeedRange(t)
	var mutex sync.Mutex
	var failedSeeds []uint64
	total, seedCounts, operationCount, startedAt := coverage{}, coverage{}, 0, time.Now()
	seedCount := int(last - first + 1)
	runAndCount := func(index int) {
		seed, result := first+uint64(index), &trial{}
		hasPassed := runSeedSubtest(t, seed, func(t *testing.T) { result = runSeed(t, seed) })
		mutex.Lock()
		defer mutex.Unlock()
		if !hasPassed {
			failedSeeds = append(failedSeeds, seed)
		}
		operationCount += len(result.operations)
		for name, count := range result.coverage {
			total[name] += count
			seedCounts[name] += min(count, 1)
		}
	}
	sched.RunLimited(sched.Real{}, seedCount, runtime.GOMAXPROCS(0), runAndCount)
	isComplete := seedCount >= completeSeedCount || first == 1 && seedCount >= defaultSeedCount
	isMissing := func(name string) bool { return total[name] == 0 }
	for isComplete && seedCount < completeSeedCount && !t.Failed() && slices.ContainsFunc(expectedEvents, isMissing) {
		addedCount := min(extensionSeedCount, completeSeedCount-seedCount)
		sched.RunLimited(sched.Real{}, addedCount, runtime.GOMAXPROCS(0), func(index int) { runAndCount(seedCount + index) })
		seedCount, last = seedCount+addedCount, last+uint64(addedCount)
	}
	slices.Sort(failedSeeds)
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%9d in %5d seeds: %s", total[name], seedCounts[name], name)
	}
	fmt.Printf("seeds %d-%d: %d failed %v; %d operations, %d faults, %d splits, %d snapshots, %d rollbacks detected; %v\n",
		first, last, len(failedSeeds), failedSeeds, operationCount, total["injected a fault"], total["shard has split"],
		total["installed a snapshot"], total["detected a rollback"], time.Since(startedAt).Round(time.Second))
	for _, name := range expectedEvents {
		if isMissing(name) && isComplete && !t.Failed() {
			t.Errorf("no seed has reached the event %q", name)
		}
	}
}

func TestSeedsReplayExactly(t *testing.T) {
	t.Parallel()
	first, last := getSeedRange(t)
	sched.RunLimited(sched.Real{}, int(last-first)/8+1, runtime.GOMAXPROCS(0), func(index int) {
		seed := first + uint64(index)
		runSubtest(t, fmt.Sprint("seed-", seed), func(t *testing.T) {
			if a, b := runSeed(t, seed), runSeed(t, seed); a.traceHash != b.traceHash || !reflect.DeepEqual(a.operations, b.operations) {
				t.Errorf("two runs differ: their trace hashes are %x and %x", a.traceHash, b.traceHash)
			}
		})
	})
}
