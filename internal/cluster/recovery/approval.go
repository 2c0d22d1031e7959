package recovery

import (
	"fmt"
	"slices"

	"stripeseal/internal/cluster/clustermap"
)

// planRequest has the options of a Command that the coordinator needs.
type planRequest struct {
	// Addresses is nodes to search beside those of the map.
	Addresses       []string             `json:"addresses,omitempty"`
	AbandonedShards []clustermap.ShardID `json:"abandoned_shards,omitempty"`
	AbandonedNodes  []clustermap.NodeID  `json:"abandoned_nodes,omitempty"`
	// RefusedShards had a Problem in the approved plan. They may continue only from a copy, which an admitted node may have set aside.
	RefusedShards []clustermap.ShardID `json:"refused_shards,omitempty"`
	// AcceptsRedirect permits Plan.Redirect.
	AcceptsRedirect bool `json:"accepts_redirect,omitempty"`
}

func (r planRequest) hasAddresses() bool { return len(r.Addresses) > 0 }

// executeRequest is what the operator has approved. A recovery that needs more fails.
type executeRequest struct {
	planRequest
	Groups  []clustermap.ShardID `json:"groups"`
	Revoked []clustermap.NodeID  `json:"fenced"`
	// Sources has the groups that do not continue from a copy.
	Sources map[clustermap.ShardID]sourceKind `json:"sources"`
	// WaitsForControl means that the command has just bootstrapped the control group.
	WaitsForControl bool `json:"waits_for_control,omitempty"`
}

func approvePlan(options planRequest, plan *Plan) executeRequest {
	request := executeRequest{planRequest: options, Sources: map[clustermap.ShardID]sourceKind{}}
	for _, group := range plan.Groups {
		if hasProblem(group) {
			request.RefusedShards = append(request.RefusedShards, group.Shard)
			continue
		}
		request.Groups = append(request.Groups, group.Shard)
		if kind := group.getSourceKind(); kind != sourceCopy {
			request.Sources[group.Shard] = kind
		}
	}
	for _, node := range plan.Revoked {
		request.Revoked = append(request.Revoked, node.ID)
	}
	return request
}

// checkPlan returns an error if plan revokes or loses more than was approved.
func (r *executeRequest) checkPlan(plan *Plan) error {
	for _, node := range plan.Revoked {
		if !slices.Contains(r.Revoked, node.ID) {
			return fmt.Errorf("node %d (%s) does not answer, but the plan does not fence it; run the command again", node.ID, node.Address)
		}
	}
	for _, group := range plan.Groups {
		if !hasProblem(group) && group.getSourceKind() > r.Sources[group.Shard] {
			return fmt.Errorf("shard %d would continue from %s, which was not approved; run the command of this release again", group.Shard, formatSource(&group))
		}
	}
	return nil
}

// checkControlGroup returns the Problem of the control group, without which no shard can be recovered.
func (p *Plan) checkControlGroup() error {
	if len(p.Groups) > 0 && isControl(p.Groups[0].Shard) && hasProblem(p.Groups[0]) {
		return fmt.Errorf("the control group cannot be recovered: %s", p.Groups[0].Problem)
	}
	return nil
}
