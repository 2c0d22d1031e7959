package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/alecthomas/kong"

	"stripeseal/client"
	"stripeseal/internal/tools/bench/target"
)

// The preload of every test is 4 slides of 1200 tiles.
const (
	commonFlags      = "--seed 1 --slide-tiles 1200 --tile-size 200B --size 960kB --scanners 2 --upload-tiles 300 --verify all --duration 100ms"
	preloadTileCount = 4800
)

func newTestRunner(t testing.TB, store target.Target, monitor *Monitor, flags string) (*Runner, error) {
	t.Helper()
	var config Config
	if _, err := kong.Must(&config).Parse(strings.Fields(commonFlags + " " + flags)); err != nil {
		t.Fatal(err)
	}
	return NewRunner(config, store, monitor)
}

func runBench(t testing.TB, store target.Target, flags string) (*Report, error) {
	t.Helper()
	runner, err := newTestRunner(t, store, nil, flags)
	if err != nil {
		t.Fatal(err)
	}
	return runner.Run(t.Context())
}

func requireSuccess(t testing.TB, store target.Target, flags string) *Report {
	t.Helper()
	report, err := runBench(t, store, flags)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestWorkloadsAcceptACorrectTarget(t *testing.T) {
	for flags, operation := range map[string]string{
		"peak":                                       operationViewport,
		"peak --mode batch --wave random":            operationWaveDelete,
		"peak --mode upload --wave studies":          operationWaveDelete,
		"peak --expiry prefix --wave random":         operationPrefixDelete,
		"peak --samplers 4":                          operationSample,
		"get --bulk-scans 1":                         operationBulkScan,
		"get --access samples":                       operationSample,
		"peak --layout flat --scan-share 1":          operationScan,
		"put --burst 10ms --idle-gap 10ms":           operationPut,
		"get --mode batch":                           operationGet,
		"get --access viewports --layout zarr":       operationViewport,
		"get --distribution uniform --cold":          operationGet,
		"list --layout dicomweb":                     operationList,
		"delete":                                     operationDelete,
		"prefix-delete --layout uuid --expiry pages": operationPrefixDelete,
		"prefix-delete":                              operationPrefixDelete,
		"verify --preload-mode single":               operationGet,
		"turnover --turnovers 1 --rate 1000000":      operationDelete,
	} {
		t.Run(flags, func(t *testing.T) {
			report := requireSuccess(t, newFakeTarget(), "--concurrency 4 "+flags)
			var table bytes.Buffer
			report.WriteTable(&table)
			if _, err := json.Marshal(report); err != nil || report.Run.Operations[operation].TileCount == 0 || !strings.Contains(table.String(), operation) {
				t.Errorf("expected %s in the report; JSON error %v:\n%s", operation, err, &table)
			}
		})
	}
}

func TestVerificationDetectsWrongAnswers(t *testing.T) {
	// ignoreOne answers the 100th matching mutation with err, and inverts whether it is applied.
	ignoreOne := func(err error, matches func(f *fakeTarget, key string, data []byte) bool) func(*fakeTarget) {
		return func(f *fakeTarget) {
			matchCount, faultyKey := 0, ""
			f.interceptMutation = func(key string, data []byte) (bool, error) {
				if matches(f, key, data) {
					if matchCount++; matchCount == 100 {
						faultyKey = key
					}
				}
				if key == faultyKey {
					return err != nil, err
				}
				return true, nil
			}
		}
	}
	isPut := func(_ *fakeTarget, _ string, data []byte) bool { return data != nil }
	isDelete := func(_ *fakeTarget, _ string, data []byte) bool { return data == nil }
	isOverwrite := func(f *fakeTarget, key string, _ []byte) bool { return f.tiles[key] != nil }
	changeRead := func(change func([]byte) []byte) func(*fakeTarget) {
		return func(f *fakeTarget) { f.interceptRead = change }
	}
	changeList := func(change func([]client.Info) []client.Info) func(*fakeTarget) {
		return func(f *fakeTarget) { f.interceptList = change }
	}
	for _, test := range []struct {
		flags, expected string
		injectFault     func(*fakeTarget)
	}{
		{"verify", "corrupt", changeRead(func(data []byte) []byte { return append(slices.Clone(data[:199]), data[199]^1) })},
		{"verify", "corrupt", changeRead(func(data []byte) []byte { return data[:199] })},
		{"verify", "missing", ignoreOne(nil, isPut)},
		{"put --put-tiles 500 --duration 1h", "refused", ignoreOne(client.ErrRefused, isPut)},
		{"delete --duration 1h", "deleted tile is present", ignoreOne(nil, isDelete)},
		{"delete --duration 1h", "missing", ignoreOne(client.ErrRefused, isDelete)},
		{"prefix-delete --duration 1h", "deleted tile is present", ignoreOne(nil, isDelete)},
		{"turnover --pattern overwrites --turnovers 1", "stale", ignoreOne(nil, isOverwrite)},
		{"list", "expected", changeList(func(tiles []client.Info) []client.Info { return tiles[1:] })},
		{"list", "expected", changeList(func(tiles []client.Info) []client.Info { return tiles[:150] })},
	} {
		t.Run(test.flags+" "+test.expected, func(t *testing.T) {
			store := newFakeTarget()
			test.injectFault(store)
			if _, err := runBench(t, store, "--concurrency 4 "+test.flags); !errors.Is(err, ErrWrongAnswer) || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("error is %v, expected a wrong answer with %q", err, test.expected)
			}
		})
	}
}

func TestFailedMutationsAreNotWrongAnswers(t *testing.T) {
	for _, flags := range []string{"peak --wave random", "peak --expiry prefix", "turnover --pattern overwrites", "turnover --pattern uniform"} {
		t.Run(flags, func(t *testing.T) {
			store, random := newFakeTarget(), rand.New(rand.NewPCG(1, 1))
			store.interceptMutation = func(string, []byte) (bool, error) {
				switch choice := random.IntN(100); choice {
				case 0:
					return false, client.ErrRefused
				case 1, 2:
					return choice == 1, client.ErrUnknownOutcome
				}
				return true, nil
			}
			report := requireSuccess(t, store, "--mode upload --turnovers 1 "+flags)
			if report.Run.RefusalCount == 0 || report.Run.ErrorCount == 0 {
				t.Errorf("%d refusals and %d errors, expected some of each", report.Run.RefusalCount, report.Run.ErrorCount)
			}
		})
	}
}

func TestPreloadStopsAtAPermanentError(t *testing.T) {
	store := newFakeTarget()
	store.interceptMutation = func(string, []byte) (bool, error) { return false, errors.Join(client.ErrRefused, client.ErrFull) }
	if _, err := runBench(t, store, "get"); !errors.Is(err, client.ErrFull) {
		t.Errorf("error is %v, expected ErrFull", err)
	}
}

func TestPreloadedVerifiesAnEarlierRun(t *testing.T) {
	store := newFakeTarget()
	if _, err := runBench(t, store, "verify --preloaded"); !errors.Is(err, ErrWrongAnswer) {
		t.Errorf("error for an empty target is %v, expected ErrWrongAnswer", err)
	}
	requireSuccess(t, store, "verify")
	if report := requireSuccess(t, store, "verify --preloaded"); report.Run.TileCount != preloadTileCount {
		t.Errorf("read %d tiles, expected %d", report.Run.TileCount, preloadTileCount)
	}
}

func TestTurnoversKeepTheSizeConstant(t *testing.T) {
	for _, flags := range []string{"studies", "studies --expiry prefix --mode upload", "waves --mode batch", "uniform --mode batch", "overwrites"} {
		t.Run(flags, func(t *testing.T) {
			store := newFakeTarget()
			report := requireSuccess(t, store, "turnover --concurrency 4 --turnovers 3 --pattern "+flags)
			// The last wave may be partly refilled.
			minTileCount := preloadTileCount
			if strings.HasPrefix(flags, "waves") {
				minTileCount = preloadTileCount / 4
			}
			if len(report.Turnovers) != 4 || len(store.tiles) < minTileCount || len(store.tiles) > preloadTileCount*101/100 {
				t.Errorf("%d tiles remain after %+v", len(store.tiles), report.Turnovers)
			}
			for number, turnover := range report.Turnovers {
				if turnover.PutCount < preloadTileCount*98/100 || turnover.PutCount > preloadTileCount {
					t.Errorf("turnover %d wrote %d tiles, expected %d", number, turnover.PutCount, preloadTileCount)
				}
			}
		})
	}
}

func TestOpenLoopOffersThePeakMix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report := requireSuccess(t, newFakeTarget(), "peak --peak-multiple 2 --nodes 3 --duration 10s")
		for operation, fleetRate := range map[string]float64{operationPut: 180e3, operationViewport: 200e3, operationScan: 200e3, operationDelete: 25e3} {
			if rate, expected := report.Run.Operations[operation].TilesPerSecond, fleetRate/100; math.Abs(rate/expected-1) > 0.01 {
				t.Errorf("%s ran at %.0f tiles/s, expected %.0f", operation, rate, expected)
			}
		}
	})
}

// stallingTarget blocks puts from second 10 to second 12.
type stallingTarget struct {
	target.Target
	start time.Time
}

func (s stallingTarget) PutTiles(ctx context.Context, tiles []client.Tile, isDirect bool, errs []error) {
	if elapsed := time.Since(s.start); elapsed > 10*time.Second {
		time.Sleep(12*time.Second - elapsed)
	}
	s.Target.PutTiles(ctx, tiles, isDirect, errs)
}

func TestOpenLoopReportsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := requireSuccess(t, stallingTarget{newFakeTarget(), time.Now()}, "put --rate 100 --duration 300s --max-in-flight 150").Run
		puts := run.Operations[operationPut]
		if puts.TileCount != 29_950 || puts.DroppedCount != 50 || puts.P99 != 0 || run.WorstWindowWriteP99 < 1800 || run.LongestStall < 1900 {
			t.Errorf("%d puts, %d dropped, p99 %v, worst window %v, stall %v", puts.TileCount, puts.DroppedCount, puts.P99, run.WorstWindowWriteP99, run.LongestStall)
		}
	})
}

func TestInvalidFlagsAreRefused(t *testing.T) {
	for flags, expected := range map[string]string{
		"--batch-tiles 0": "--batch-tiles", "--rate NaN": "--rate", "--wave-min 0.9": "--wave-min", "--slide-tiles 5": "slide tile count",
		"list --layout flat": "--layout", "reclaim": "--dir", "--peak-multiple 1": "--nodes", "--tile-size 5MiB": "tile size", "--size 1PB": "--size",
	} {
		if _, err := newTestRunner(t, newFakeTarget(), nil, flags); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected one that names %q", flags, err, expected)
		}
	}
}
