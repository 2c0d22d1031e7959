package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/simcluster"
)

func TestPutsDoNotQueueBehindLateEntries(t *testing.T) {
	runModel(t, simcluster.Options{ShardCount: 1}, func(m *model) {
		putCount := 0
		timePut := func() time.Duration {
			putCount++
			start := m.Main.Now()
			m.put(m.newTile(fmt.Sprint("slide/", putCount), 100))
			return m.Main.Now() - start
		}
		for range 100 {
			timePut()
		}
		for _, machine := range m.Machines {
			m.Network.SetExtraLatency(machine.Address, 25*time.Millisecond)
		}
		durations := make([]time.Duration, 16)
		sched.RunParallel(m.Main, len(durations), func(index int) {
			m.Sleep(time.Duration(index) * 2 * time.Millisecond)
			durations[index] = timePut()
		})
		if limit := durations[0] * 5 / 4; slices.Max(durations) > limit {
			m.Fatalf("puts took %v, expected at most %v", durations, limit)
		}
	})
}
