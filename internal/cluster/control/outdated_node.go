package control

import "stripeseal/internal/cluster/clustermap"

// A node of the first release that has missed the finalization ignores every delta of a higher level, and would
// serve with its cached credentials indefinitely. Any node therefore answers its heartbeat with a delta of level 1
// that has no credentials, and its record as draining, so that it is not ready. It exits if that record is removed.
// No real map is without credentials, so the cache of a later release discards the result.

// isFromOutdatedNode reports whether request is the heartbeat of such a node.
func (s *state) isFromOutdatedNode(request *leaderRequest) bool {
	return request.Heartbeat != nil && getSupportedLevel(request.MaxLevel) == clustermap.Level1 && s.HasLevel(clustermap.Level2)
}

// getLockoutDelta returns the delta for the sender of request.
func (s *state) getLockoutDelta(request *leaderRequest) *delta {
	changes := &delta{Format: clustermap.Level1, ClusterID: s.ClusterID, From: request.KnownVersion, Version: s.Version, Settings: s.Settings}
	changes.setAccess(accessRecord{})
	// The record of another incarnation would make the node erase its SSD.
	if node := s.GetNode(request.Heartbeat.Node); node != nil && node.Incarnation == request.Heartbeat.Incarnation {
		record := s.nodeRecords[node.ID-1]
		record.IsDraining = true
		changes.setNode(record)
	}
	return changes
}

func (d *delta) isLockout() bool {
	return d != nil && d.Access != nil && len(d.Access.Credentials) == 0
}
