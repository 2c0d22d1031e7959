package simtest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/testing/simcluster"
)

// Narrower stripes would fill more of the large node, but the cluster would hold fewer tiles.
func TestClusterWithOneOversizeNodeWarnsBeforeItIsFull(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 7}
	setDiskSizes(&options, func(index int) int64 { return (4 + 20*int64(index/6)) << 20 })
	runTrial(t, options, func(r *trial) {
		hasWarning := func(text string) bool { return strings.Contains(strings.Join(r.GetStatus().Warnings, "\n"), text) }
		r.Sleep(2 * time.Second)
		if !hasWarning("stripes can fill only") {
			r.Fatalf("the warnings are %q", r.GetStatus().Warnings)
		}
		for index := 0; !hasWarning("full; add capacity"); index++ {
			r.Require(r.observer.uploadTiles(background, r.newSlide(fmt.Sprint("slide-", index), 50)...))
			r.Sleep(100 * time.Millisecond)
		}
	})
}
