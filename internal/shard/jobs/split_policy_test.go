package jobs

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/testing/sim"
)

func TestSplitKeysFollowTheWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	getFlatKey := func(int) string { return fmt.Sprintf("tiles/%016x", random.Uint64()) }
	getSlideKey := func(number int) string { return fmt.Sprintf("S_files/17/%d_%d.jpeg", number%400, number/400) }
	upperHalf := tile.Range{Start: tile.NewRoutingKey("slides", "tiles/0")}
	for _, test := range []struct {
		name              string
		getKey            func(number int) string
		keys              tile.Range
		rate, tileCount   int
		expectedPartCount int
	}{
		{"flat", getFlatKey, tileindex.AllKeys, 60_000, 70_000, maxPartCount},
		{"flat and light", getFlatKey, tileindex.AllKeys, 10_000, 200_000, 1},
		{"a part of flat", getFlatKey, upperHalf, 30_000, 300_000, 1},
		{"a saturated part of flat", getFlatKey, upperHalf, 100_000, 110_000, maxPartCount},
		{"ascending", func(number int) string { return fmt.Sprintf("tiles/%09d", number) }, tileindex.AllKeys, 60_000, 600_000, 1},
		{"a large slide", getSlideKey, tileindex.AllKeys, 60_000, 200_000, 1},
		{"a slide that stays hot", getSlideKey, tileindex.AllKeys, 60_000, 500_000, 2},
		{"an ordinary slide in one directory", getFlatKey, tileindex.AllKeys, 60_000, 30_000, 1},
	} {
		tracker := loadTracker{limit: defaultSplitLoad}
		var splitKeys []tile.RoutingKey
		for now, number := 500*time.Millisecond, 0; now < 30*time.Second && splitKeys == nil; now += 500 * time.Millisecond {
			for ; number < min(int(now.Seconds()*float64(test.rate)), test.tileCount); number++ {
				tracker.record(tile.NewRoutingKey("slides", test.getKey(number)), writeLoad, random.Uint64)
			}
			splitKeys = tracker.findSplitKeys(now, test.keys, 12)
		}
		if partCount := 1 + len(splitKeys); partCount != test.expectedPartCount {
			t.Errorf("%s: %d parts, expected %d", test.name, partCount, test.expectedPartCount)
		}
		for index, key := range splitKeys {
			if _, name := key.Split(); len(name) > len(test.getKey(0))-len(".jpeg") || index > 0 && key <= splitKeys[index-1] {
				t.Errorf("%s: boundary %d is %q, expected ascending prefixes of keys", test.name, index, name)
			}
		}
	}
}

func TestDecodedBlocksCountAsLoad(t *testing.T) {
	const writesPerSecond, blockTileCount = 6000, 2048
	for missPercent, isSplitExpected := range map[int64]bool{0: false, 10: false, 40: true} {
		tracker, random := loadTracker{limit: defaultSplitLoad}, rand.New(rand.NewPCG(1, 2))
		var splitKeys []tile.RoutingKey
		for seconds := int64(1); seconds <= 20 && splitKeys == nil; seconds++ {
			for range writesPerSecond {
				tracker.record(tile.NewRoutingKey("slides", fmt.Sprintf("tiles/%016x", random.Uint64())), writeLoad, random.Uint64)
			}
			tracker.addDecodes(seconds * writesPerSecond * missPercent / 100 * blockTileCount)
			splitKeys = tracker.findSplitKeys(time.Duration(seconds)*time.Second, tile.Range{Start: tile.NewRoutingKey("slides", "tiles/") + "0"}, 12)
		}
		if (splitKeys != nil) != isSplitExpected {
			t.Errorf("with %d%% of misses, the split keys are %q, expected a split: %v", missPercent, splitKeys, isSplitExpected)
		}
	}
}

func TestFindSeparator(t *testing.T) {
	for _, test := range []struct{ low, high, expected tile.RoutingKey }{
		{"tiles/1234", "tiles/1789", "tiles/17"},
		{"tiles/1", "tiles/1789", "tiles/17"},
		{"tiles/1", "tiles/7", "tiles/6"},
		{"tiles/19", "tiles/2", "tiles/2"},
		{"tiles/1", "tiles/1\x00", "tiles/1\x00"},
		{"tiles/1", "", ""},
	} {
		if separator := findSeparator(test.low, test.high); separator != test.expected {
			t.Errorf("separator of %q and %q is %q, expected %q", test.low, test.high, separator, test.expected)
		}
	}
}

func TestSplitPacerAdmitsHalfOfWhatIsCopied(t *testing.T) {
	const sliceCount, batchSize = 20, 64
	var pacer splitPacer
	pacer.recordCopy(tileindex.AllKeys, 0)
	admittedCount := 0
	err := sim.NewWorld(1).Run(time.Minute, func(process *sim.Process) {
		process.Go(func() {
			for keys := make([]tile.RoutingKey, batchSize); admittedCount < 100_000; admittedCount += batchSize {
				pacer.waitForTokens(process, keys)
			}
		})
		for range sliceCount {
			sched.Sleep(process, 10*time.Millisecond)
			pacer.recordCopy(tileindex.AllKeys, importSliceCount)
		}
		sched.Sleep(process, splitPacingTimeout/2)
		if expected := splitPacingBurst + sliceCount*importSliceCount/2; admittedCount != expected {
			t.Errorf("%d writes were admitted during the copy, expected %d", admittedCount, expected)
		}
		if sched.Sleep(process, splitPacingTimeout); admittedCount < 100_000 {
			t.Errorf("a stalled copy holds back writes after %d", admittedCount)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
