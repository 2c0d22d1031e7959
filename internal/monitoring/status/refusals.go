package status

import "stripeseal/internal/cluster/clustermap"

func (s *Status) isRefusingWrites() bool {
	return s.FullShardCount > 0 || len(s.listNodeIDs(func(node *Node) bool { return node.Refusal != "" })) > 0
}

// checkRefusals lowers the health while writes are refused. It comes after the checks of redundancy.
func (s *Status) checkRefusals() {
	// A node also refuses chunks with chunkstore.ErrFull if its SSD has no space for the slot tables.
	if ids := s.listNodeIDs((*Node).hasDataAndFullSSD); s.isRefusingWrites() && len(ids) > 0 {
		s.lowerHealth(HealthDegraded, "the SSD is full on %s, so free space there first: it can make capacity disks with space count as full", formatNodeIDs(ids))
	}
	if s.FullShardCount > 0 {
		s.lowerHealth(HealthDegraded, "%d of %d shards refuse writes, because the capacity disks or their file systems are full; %s", s.FullShardCount, s.ShardCount, s.formatSpaceRemedies())
	}
	for index := range s.Nodes {
		if node := &s.Nodes[index]; node.Refusal != "" {
			s.lowerHealth(HealthDegraded, "node %d (%s) refuses writes: %s", node.ID, node.Address, node.Refusal)
		}
	}
}

// checkLeases lowers the health while a node in service refuses all clients for lack of a credential lease.
func (s *Status) checkLeases(v *view) {
	problems := make([]string, len(s.Nodes))
	for index := range s.Nodes {
		if v.isLeaseExpired(s.Nodes[index].ID) {
			problems[index] = "refuses clients: " + clustermap.StaleCredentialsMessage
		}
	}
	s.reportNodes(problems)
}
