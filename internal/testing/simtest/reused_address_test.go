package simtest

import (
	"slices"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func TestAuditFlushIsNotConfirmedByAnotherNodeAtTheAddress(t *testing.T) {
	t.Parallel()
	runTrial(t, simcluster.Options{Configure: enableAudit}, func(r *trial) {
		moved, stopped := r.Machines[5], r.Machines[6]
		moved.Kill()
		stopped.Kill()
		moved.Address = stopped.Address
		moved.Start()
		r.Sleep(10 * time.Second)
		if pending, err := auditlog.FlushCluster(background, r.Main, r.Admin, r.GetAddresses()); !slices.Equal(pending, []clustermap.NodeID{7}) {
			r.Fatalf("the pending nodes are %v with error %v, expected node 7", pending, err)
		}
	})
}

// Three nodes listen at the addresses of three others, which are stopped but still up in the map.
func TestSealDoesNotCountChunksOnAnotherNodeAtTheAddress(t *testing.T) {
	t.Parallel()
	options := simcluster.Options{NodeCount: 12, ShardCount: 1, Configure: func(config *node.Config) { config.PayloadCacheSize, config.CacheSize = -1, 1 }}
	runTrial(t, options, func(r *trial) {
		moved, stopped := r.Machines[6:9], r.Machines[9:]
		for index := range moved {
			moved[index].Kill()
			stopped[index].Kill()
			moved[index].Address, stopped[index].Address = stopped[index].Address, moved[index].Address
		}
		startIfStopped(moved...)
		r.Sleep(time.Second)
		r.uploadSlides(4)
		startIfStopped(stopped...)
		r.Sleep(2 * time.Second)
		r.readAll()
		r.checkHistory()
	})
}
