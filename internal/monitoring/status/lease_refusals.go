package status

import (
	"errors"

	"stripeseal/internal/cluster/control"
	"stripeseal/internal/transport/rpc"
)

// explainLeaseRefusals tells the nodes that have refused the credential for lack of a lease from those that are down.
func (c *collector) explainLeaseRefusals(summary *Status) *Status {
	isAnswered := map[string]bool{}
	for index := range summary.Nodes {
		isAnswered[summary.Nodes[index].Address] = summary.Nodes[index].IsReachable
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := 0
	for address, last := range c.failures {
		if !isAnswered[address] && errors.Is(last.err, rpc.RemoteError(control.ErrNodeSecretRequired.Error())) {
			count++
		}
	}
	if count > 0 && summary.Health != HealthOK {
		summary.lowerHealth(HealthDegraded, "%d running nodes send no report: %v", count, control.ErrNodeSecretRequired)
	}
	return summary
}
