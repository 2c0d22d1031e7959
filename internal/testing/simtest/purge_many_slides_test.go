package simtest

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
)

// The redaction of the audit log asks for each name in the log whether it has a live tile. The time is simulated.
func TestPurgeOfABucketDoesNotCheckItsLiveSlidesInTurn(t *testing.T) {
	t.Parallel()
	const slideCount = 1000
	runTrial(t, simcluster.Options{NodeCount: 5, Configure: enableAudit}, func(r *trial) {
		operator := r.dialWithVerbs("OPERATOR", clustermap.VerbAdmin, clustermap.VerbRead, clustermap.VerbList, clustermap.VerbWrite, clustermap.VerbDelete)
		putTilesNamed(r.Cluster, operator, slideCount, 2, func(index int) string { return fmt.Sprintf("slide-%04d/tile", index) })
		startedAt := r.World.Now()
		for index := range 20 {
			r.Require(getError(operator.List(background, simcluster.Bucket, client.ListOptions{Prefix: fmt.Sprintf("slide-%04d", index), Limit: 1})))
		}
		serialTime := (r.World.Now() - startedAt) / 20 * slideCount
		r.Sleep(time.Minute)
		startedAt = r.World.Now()
		r.Require(getError(operator.Purge(background, simcluster.Bucket, "")))
		if purgeTime := r.World.Now() - startedAt; purgeTime >= serialTime {
			r.Fatalf("the purge took %v, and one listing for each slide takes %v", purgeTime, serialTime)
		}
	})
}
