package shard

import (
	"context"
	"sync"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/state"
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
	h.leader.service.stagingWindow.Acquire(context.Background(), stagingWindow, sched.Forever)
}

// IsProposerLocked reports whether a task holds the proposer's mutex.
func (h LeaderHooks) IsProposerLocked() bool {
	mutex := getField(h.leader.term.Sequencer, "mutex").Addr().Interface().(*sync.Mutex)
	if !mutex.TryLock() {
		return true
	}
	mutex.Unlock()
	return false
}

// FindMiddleKey is leader.FindMiddleKey.
func (h LeaderHooks) FindMiddleKey(tileCount int64) (tile.RoutingKey, error) {
	return h.leader.jobs.Splitter.FindMiddleKey(tileCount)
}

// BeginImport puts the leader's replica into the state of an incomplete child.
func (h LeaderHooks) BeginImport() error {
	importing := h.leader.term.State.GetRangeState()
	importing.Phase = state.PhaseImporting
	importing.Attempt.Index++
	return h.leader.term.Sequencer.Commit(&state.SplitOperation{Step: state.StepBeginImport, Target: importing})
}
