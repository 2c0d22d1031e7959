package journal

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

// runBenchmark measures the commits of load, which calls commit once for each index below b.N.
func runBenchmark(b *testing.B, payloadSize int, load func(b *testing.B, commit func(index int, start time.Time))) {
	for _, window := range []time.Duration{-1, time.Millisecond, DefaultCommitWindow} {
		b.Run(fmt.Sprintf("window=%v", max(0, window)), func(b *testing.B) {
			directory, err := device.OpenDirectory(b.TempDir(), device.Options{})
			if err != nil {
				b.Fatal(err)
			}
			journal, err := Open(Config{Scheduler: sched.Real{}, Disk: directory, CommitWindow: window}, nil)
			if err != nil {
				b.Fatal(err)
			}
			template, latencies := makeRecord(0, payloadSize), make([]time.Duration, b.N)
			b.SetBytes(int64(payloadSize))
			b.ResetTimer()
			load(b, func(index int, start time.Time) {
				payload := template.Payloads[0]
				payload.ID = PayloadID{Shard: clustermap.ShardID(1 + index%24), Term: 1, Index: uint64(index)}
				sequence := commitRecord(sched.Real{}, journal, Record{Log: template.Log, Payloads: []Payload{payload}})
				latencies[index] = time.Since(start)
				journal.ReleasePayload(payload.ID)
				if journal.GetUsage().SinceLogRelease > 4*DefaultExtentSize {
					journal.ReleaseLog(sequence)
				}
			})
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-us")
			b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
			b.ReportMetric(float64(directory.GetCounters().Written[device.CauseJournal])/float64(b.N*payloadSize), "amplification")
		})
	}
}

func BenchmarkClosedLoop(b *testing.B) {
	for _, test := range []struct{ writerCount, payloadSize int }{{1, 6000}, {4, 6000}, {256, 6000}, {16, 1 << 20}} {
		b.Run(fmt.Sprintf("writers=%d/size=%d", test.writerCount, test.payloadSize), func(b *testing.B) {
			runBenchmark(b, test.payloadSize, func(b *testing.B, commit func(int, time.Time)) {
				sched.RunLimited(sched.Real{}, b.N, test.writerCount, func(index int) { commit(index, time.Now()) })
			})
		})
	}
}

// BenchmarkOpenLoop has Poisson arrivals at 900 records per second. It spins, because timers
// would group the arrivals by millisecond.
func BenchmarkOpenLoop(b *testing.B) {
	runBenchmark(b, 6000, func(b *testing.B, commit func(int, time.Time)) {
		var commits sync.WaitGroup
		random, arrival := rand.New(rand.NewPCG(1, 1)), time.Now()
		for index := range b.N {
			arrival = arrival.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / 900))
			start := arrival
			for time.Now().Before(start) {
				continue
			}
			commits.Go(func() { commit(index, start) })
		}
		commits.Wait()
	})
}
