package jobs

import (
	"context"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

// planningEnvironment lets a leader plan its jobs, and starts none of them.
type planningEnvironment struct {
	sched.Real
	stripe.Store
	replication.Replica
	clusterMap clustermap.Map
	groups     *stripe.Groups
}

func (e *planningEnvironment) GetGroups() *stripe.Groups { return e.groups }

func (*planningEnvironment) Go(func())                     {}
func (*planningEnvironment) GetStatus() replication.Status { return replication.Status{} }
func (e *planningEnvironment) GetMap() *clustermap.Map     { return &e.clusterMap }

func (e *planningEnvironment) RefreshMap(context.Context) (*clustermap.Map, error) {
	return &e.clusterMap, nil
}

func (*planningEnvironment) ChooseGeometry(device.Cause) (segment.Geometry, error) {
	return segment.Geometry{DataCount: 16, ParityCount: 3}, nil
}
