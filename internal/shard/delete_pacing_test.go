package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/simcluster"
)

func TestWavesArePacedOnlyWhileClientsPut(t *testing.T) {
	const tileCount = 8000
	waves := map[string]func(m *model, prefix string, keys []string){
		"keys": func(m *model, _ string, keys []string) {
			for batch := range slices.Chunk(keys, 250) {
				m.deleteKeys(batch)
			}
		},
		"prefix": func(m *model, prefix string, _ []string) { m.deletePrefix(prefix) },
	}
	for name, runWave := range waves {
		t.Run(name, func(t *testing.T) {
			runModel(t, simcluster.Options{ShardCount: 1}, func(m *model) {
				timeWave := func(prefix string, putInterval time.Duration) time.Duration {
					tiles, keys := make([]client.Tile, tileCount), make([]string, tileCount)
					for index := range tiles {
						keys[index] = fmt.Sprint(prefix, index)
						tiles[index] = m.newTile(keys[index], 1)
					}
					m.put(tiles...)
					var finished sched.Event
					m.Main.Go(func() {
						for index := 0; !finished.Wait(background, m.Main, putInterval); index++ {
							m.put(m.newTile(fmt.Sprint("new/", index), 1), m.newTile(fmt.Sprint("new/", index, "b"), 1))
						}
					})
					defer finished.Set()
					m.Sleep(2 * time.Second)
					start := m.Main.Now()
					runWave(m, prefix, keys)
					return m.Main.Now() - start
				}
				if duration := timeWave("idle/", time.Second); duration > 300*time.Millisecond {
					m.Fatalf("the wave took %v with few puts", duration)
				}
				if duration := timeWave("busy/", 5*time.Millisecond); duration < 800*time.Millisecond || duration > 1500*time.Millisecond {
					m.Fatalf("the wave of %d tiles took %v during puts, expected about 7,000 a second", tileCount, duration)
				}
			})
		})
	}
}
