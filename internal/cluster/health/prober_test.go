package health

import (
	"context"
	"testing"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/testing/simnet"
)

type fixedMap struct{ *clustermap.Map }

func (m fixedMap) GetMap() *clustermap.Map                             { return m.Map }
func (m fixedMap) RefreshMap(context.Context) (*clustermap.Map, error) { return m.Map, nil }

func TestProbeResults(t *testing.T) {
	wrongMTU := simnet.NodeFaults{MaxBodySize: 9000}
	for name, test := range map[string]struct {
		// responder is the node at the address of node 2, or 0 for a program without the probe method.
		responder        clustermap.NodeID
		level            clustermap.Level
		faults           simnet.NodeFaults
		expectedFailures uint32
	}{
		"working peer":                   {2, clustermap.Level3, simnet.NodeFaults{}, 0},
		"wrong MTU":                      {2, clustermap.Level3, wrongMTU, 1},
		"another node at the address":    {3, clustermap.Level3, simnet.NodeFaults{}, 1},
		"machine that has not joined":    {0, clustermap.Level3, simnet.NodeFaults{}, 1},
		"earlier release":                {0, clustermap.Level2, simnet.NodeFaults{}, 0},
		"earlier release with wrong MTU": {0, clustermap.Level2, wrongMTU, 1},
	} {
		maps := fixedMap{&clustermap.Map{
			Settings: clustermap.Settings{Level: test.level},
			Nodes:    []clustermap.Node{{ID: 1, State: clustermap.NodeUp}, {ID: 2, State: clustermap.NodeUp, Address: "peer:1"}},
		}}
		world := sim.NewWorld(1)
		network := simnet.New(world)
		network.SetNodeFaults("peer:1", test.faults)
		var observations []Observation
		err := world.Run(time.Minute, func(process *sim.Process) {
			startProber := func(endpoint *simnet.Endpoint, id clustermap.NodeID) *Prober {
				return StartProber(Config{Scheduler: process, Server: endpoint, Transport: endpoint, Maps: maps, NodeID: id})
			}
			if peer := network.Attach(process, "peer:1", ""); test.responder != 0 {
				startProber(peer, test.responder)
			}
			observations = startProber(network.Attach(process, "observer:1", ""), 1).ProbePeers(time.Second)
		})
		if err != nil || len(observations) != 1 || observations[0].Failures != test.expectedFailures {
			t.Errorf("%s: the observations are %+v with error %v, expected Failures %d", name, observations, err, test.expectedFailures)
		}
	}
}
