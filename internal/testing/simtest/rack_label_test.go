package simtest

import (
	"strings"
	"testing"
	"time"

	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func TestMisspelledRackLabelIsNoNewRack(t *testing.T) {
	t.Parallel()
	configure := func(config *node.Config) {
		if assignRack(config, 3); strings.HasPrefix(config.Location.Address, "node-1:") {
			config.Location.Rack = "Rack-0 "
		}
	}
	runTrial(t, simcluster.Options{NodeCount: 9, ShardCount: 4, Configure: configure}, func(r *trial) {
		r.WaitUntilHealthy()
		r.Sleep(5 * time.Second)
		if label := r.findNewestMap().Nodes[0].Rack; label != "rack-0" {
			r.Fatalf("node 1 has the label %q, expected that of nodes 2 and 3", label)
		}
		if ids, err := r.GetStatus().SelectNodes(nil, []string{"RACK-0"}); err != nil || len(ids) != 3 {
			r.Fatalf("the rack has the nodes %v with the error %v, expected three", ids, err)
		}
	})
}
