package node

import (
	"context"
	"maps"
	"slices"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
)

// runUndeleteStarts starts the undelete periods whose commands have failed halfway, while this node leads the control group.
func (n *Node) runUndeleteStarts() {
	for checkedVersion := uint64(0); ; sched.Sleep(n.config.Scheduler, lifecyclePollInterval) {
		current := n.Agent.GetMap()
		if current.LegalHolds.GetVersion() == checkedVersion || n.Agent.GetControlReport() == nil {
			continue
		}
		checkedVersion = current.LegalHolds.GetVersion()
		for _, name := range slices.Sorted(maps.Keys(current.Buckets)) {
			if current.Buckets[name].Policy.PendingVersion != 0 && client.EnforcePolicy(context.Background(), n.Client, name, current) != nil {
				checkedVersion = 0
			}
		}
	}
}
