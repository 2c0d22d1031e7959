package simtest

import (
	"math/rand/v2"
	"time"

	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/testing/simcluster"
)

// drawSlideIndexOptions sets the slide index delay of options, and returns those of its nodes.
func drawSlideIndexOptions(options *simcluster.Options) jobs.SlideIndexOptions {
	random := rand.New(rand.NewPCG(options.Seed, 1))
	options.Settings.SlideIndexDelay = choose(random, time.Millisecond, time.Millisecond, 300*time.Millisecond, 2*time.Second, 0)
	return jobs.SlideIndexOptions{BlockTileCount: choose(random, 6, 16, 0), IsUnbudgeted: true}
}
