package shard

import (
	"stripeseal/internal/sched"
	"stripeseal/internal/tile"
)

// LeaderHooks gives external tests access to the leader of a shard.
type LeaderHooks struct{ leader *leader }

// ListLeaderHooks returns the hooks of the shards that the node leads.
func (s *Service) ListLeaderHooks() (hooks []LeaderHooks) {
	for _, current := range s.listLeaders() {
		hooks = append(hooks, LeaderHooks{current})
	}
	return hooks
}

// FillStagingWindow takes the node's whole staging window.
func (h LeaderHooks) FillStagingWindow() {
	h.leader.service.stagingWindow.Acquire(background, stagingWindow, sched.Forever)
}

// IsProposerLocked reports whether a task holds the proposer's mutex.
func (h LeaderHooks) IsProposerLocked() bool {
	if !h.leader.proposer.mutex.TryLock() {
		return true
	}
	h.leader.proposer.mutex.Unlock()
	return false
}

// FindMiddleKey is leader.findMiddleKey.
func (h LeaderHooks) FindMiddleKey(tileCount int64) (tile.RoutingKey, error) {
	return h.leader.findMiddleKey(tileCount)
}

// BeginImport puts the leader's replica into the state of an incomplete child.
func (h LeaderHooks) BeginImport() {
	importing := *h.leader.lineage.Load()
	importing.phase = phaseImporting
	h.leader.lineage.Store(&importing)
}
