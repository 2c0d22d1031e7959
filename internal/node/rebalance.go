package node

import (
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
)

func (n *Node) handleEstimateRebalance(accessKey string, goal clustermap.RebalanceGoal) (*status.NodeEstimate, error) {
	if err := n.Agent.AuthorizeWithLease(accessKey, ""); err != nil {
		return nil, err
	}
	return &status.NodeEstimate{Geometry: n.Shards.Stripes.GetGroups().Geometry, Shards: n.Shards.EstimateRebalance(goal)}, nil
}
