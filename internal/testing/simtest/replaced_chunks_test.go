package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

func changeNodes(c *simcluster.Cluster, action control.AdminAction, ids ...clustermap.NodeID) {
	c.T.Helper()
	for _, id := range ids {
		_, err := c.Administer(control.AdminRequest{Action: action, Node: id})
		c.Require(err)
	}
}

func areDrained(current *status.Status, ids ...clustermap.NodeID) bool {
	for _, id := range ids {
		if int(id) > len(current.Nodes) || !current.Nodes[id-1].IsDrained {
			return false
		}
	}
	return true
}

func drainNodes(c *simcluster.Cluster, ids ...clustermap.NodeID) {
	c.T.Helper()
	changeNodes(c, control.DrainNode, ids...)
	c.WaitForStatus("drained nodes", 2*time.Minute, func(current *status.Status) bool { return areDrained(current, ids...) })
}

func TestDrainKeepsChunksUntilEveryShardHasTheNewLayout(t *testing.T) {
	isBlocking := false
	options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) {
		config.SplitTileCount, config.Transport = 600, publicationBlocker{config.Transport, &isBlocking}
	}}
	runScenario(t, options, func(r *trial) {
		r.uploadSlides(16)
		r.addMachines(3)
		isBlocking = true
		changeNodes(r.Cluster, control.DrainNode, 1, 2, 3)
		r.Sleep(30 * time.Second)
		r.readAll()
		changeNodes(r.Cluster, control.UndrainNode, 1, 2, 3)
		isBlocking = false
	})
}

func TestRecoveryFromAStaleMemberRestoresMovedChunks(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5}, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		(&trial{Cluster: s.Cluster}).addMachines(4)
		stale := s.chooseMembers(1, 1)[0]
		var drained []clustermap.NodeID
		for id := clustermap.NodeID(1); len(drained) < 3; id++ {
			if s.Machines[id-1] != stale {
				drained = append(drained, id)
			}
		}
		stale.Kill()
		drainNodes(s.Cluster, drained...)
		s.WaitUntilHealthy()
		loseSSDs((&trial{Cluster: s.Cluster}).listOthers(stale))
		stale.Start()
		s.Sleep(5 * time.Second)
		s.requireRecovery(true, "Recovered groups")
		s.Sleep(time.Minute)
		s.verifyRecovered(stagedBytes)
	})
}

func TestNodesThatReturnAfterARecoveryRestoreMovedChunks(t *testing.T) {
	runRecoveryScenario(t, simcluster.Options{NodeCount: 5}, func(s *recoveryScenario) {
		stagedBytes := s.waitForCheckpoints().StagedBytes
		(&trial{Cluster: s.Cluster}).addMachines(3)
		drainNodes(s.Cluster, 1, 2, 3)
		changeNodes(s.Cluster, control.UndrainNode, 1, 2, 3)
		s.waitForCheckpoints()
		for _, machine := range s.Machines[5:] {
			machine.Kill()
			machine.WipeSSD()
		}
		loseSSDs(s.Machines[:5])
		s.requireRecovery(true, "Recovered groups")
		startIfStopped(s.Machines...)
		s.Sleep(time.Minute)
		s.verifyRecovered(stagedBytes)
	})
}
