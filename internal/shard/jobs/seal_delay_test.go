package jobs

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Shards that reach their threshold together must not seal together, and none may exceed the bounds of the delay.
func TestSimultaneousSealsAreSpread(t *testing.T) {
	const shardCount, stripeCapacity, step = 1000, 32 << 20, 10 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 2))
	for _, fillTime := range []time.Duration{time.Second, 20 * time.Second, time.Hour} {
		span := min(maxSealDelay, time.Duration(maxSealMargin*float64(fillTime)))
		var countsByFifth [6]int
		for range shardCount {
			var delay sealDelay
			elapsed := time.Duration(0)
			for !delay.isOver(int(stripeCapacity*elapsed.Seconds()/fillTime.Seconds()), stripeCapacity, elapsed, random.Uint64) {
				elapsed += step
			}
			if elapsed > span+step {
				t.Fatalf("with a fill time of %v a seal waited %v, expected at most %v", fillTime, elapsed, span)
			}
			countsByFifth[5*elapsed/span]++
		}
		for fifth, count := range countsByFifth {
			if count > shardCount/4 {
				t.Errorf("with a fill time of %v, %d of %d seals started in fifth %d of %v", fillTime, count, shardCount, fifth, span)
			}
		}
	}
}
