package simtest

import (
	"testing"

	"stripeseal/internal/testing/simcluster"
)

// A summary would match the unchanged slide too.
func TestTinyWritesDoNotHideTheSlideOfALaterWrite(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: enableAudit}, func(r *trial) {
		putTilesNamed(r.Cluster, r.observer.client, 400, 2, func(index int) string { return getRandomName(index, 128) + "/frame" })
		changed := getRandomName(400, 200)
		r.putAuditedSlide(changed, 1)
		r.checkAuditedWrites(changed+"_files/", 1)
		r.checkAuditedWrites("unchanged_files/", 0)
	})
}
