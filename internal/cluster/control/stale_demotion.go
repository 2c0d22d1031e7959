package control

import (
	"context"
	"slices"

	"stripeseal/internal/cluster/clustermap"
)

// dropDemotions follows a response of a leader that does not judge nodes. Its map has no demotion, so it sends no change that ends one.
func (a *Agent) dropDemotions() {
	isDemoted := func(node clustermap.Node) bool { return node.IsDemoted() }
	if current := a.GetMap(); current.HasLevel(clustermap.Level3) || !slices.ContainsFunc(current.Nodes, isDemoted) {
		return
	}
	// After a timeout, the next heartbeat repeats this.
	if !a.installLock.Acquire(context.Background(), 1, refreshTimeout) {
		return
	}
	defer a.installLock.Release(1)
	next := *a.state.Load()
	next.nodeRecords, next.Nodes = slices.Clone(next.nodeRecords), slices.Clone(next.Nodes)
	for index := range next.Nodes {
		next.nodeRecords[index].Demotion, next.Nodes[index].Demotion = clustermap.Demotion{}, clustermap.Demotion{}
	}
	a.state.Store(&next)
}
