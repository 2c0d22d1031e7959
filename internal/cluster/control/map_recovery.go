package control

import (
	"context"
	"errors"
	"io/fs"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
)

// A node whose cached map is damaged may have acted on any version up to the current one. So it
// serves no client until a linearizable read has given it a map. A member of the control group must
// run its replica meanwhile, or no such read may be possible. It uses a provisional map for that: the
// latest that any other state on its SSD has.

// recoverMap returns the current map, or a provisional one on a member of the control group.
func (a *Agent) recoverMap() (recovered *state, isProvisional bool, err error) {
	known, err := a.findLatestStoredMap()
	if err != nil {
		return nil, false, err
	}
	isMember, err := replication.HasReplica(a.config.Store, clustermap.ControlShard)
	if err != nil {
		return nil, false, err
	}
	if known.Version > 0 && (isMember || a.identity.NeedsBootstrap) {
		return known, true, nil
	}
	known.ClusterID = a.identity.ClusterID
	a.retryUntilAnswered(func() error {
		response, failure := a.client.call(context.Background(), &known.Map, leaderRequest{}, refreshTimeout)
		if failure != nil {
			return failure
		}
		recovered, err = known.apply(response.Delta)
		return nil
	})
	if err == nil {
		err = a.checkOwnRecord(recovered)
	}
	return recovered, false, err
}

// findLatestStoredMap returns an empty state if no stored map has this node's incarnation.
func (a *Agent) findLatestStoredMap() (*state, error) {
	stored, err := readBackup(a.config.Store)
	if err != nil {
		return nil, err
	}
	candidates := []*delta{stored.Map}
	isComplete, err := replication.HasCompleteState(a.config.Store, clustermap.ControlShard)
	if err != nil {
		return nil, err
	}
	if isComplete {
		replica := &group{agent: a}
		if _, err := replica.Load(0); err != nil {
			return nil, err
		}
		candidates = append(candidates, replica.state.getDelta(0))
	}
	for _, name := range []string{baseFileName, initialMapFileName} {
		if content, _, err := readDelta(a.config.Disk, name); err == nil {
			candidates = append(candidates, content)
		}
	}
	latest := &delta{Format: clustermap.Level1}
	for _, candidate := range candidates {
		if candidate != nil && candidate.Version > latest.Version && candidate.hasIncarnation(a.identity.Incarnation) {
			latest = candidate
		}
	}
	return new(state).apply(latest)
}

func (a *Agent) retryUntilAnswered(attempt func() error) {
	for err, isLogged := attempt(), false; err != nil; err, isLogged = attempt(), true {
		if !isLogged {
			a.config.Logger.Warn("this node serves no client until the control group has confirmed its map", "error", err)
		}
		sched.Sleep(a.config.Scheduler, joinRetryInterval)
	}
}

// HasConfirmedMap reports whether the map is not provisional.
func (a *Agent) HasConfirmedMap() bool { return !a.isProvisional.Load() }

// ConfirmMap returns once the map is not provisional. The node's replicas must be running.
func (a *Agent) ConfirmMap() error {
	if !a.isProvisional.Load() {
		return nil
	}
	a.retryUntilAnswered(func() error {
		_, err := a.RefreshMap(context.Background())
		return err
	})
	a.installLock.Acquire(context.Background(), 1, sched.Forever)
	defer a.installLock.Release(1)
	a.isProvisional.Store(false)
	return a.replaceCache()
}

// replaceCache stores the current map in place of a damaged cache.
func (a *Agent) replaceCache() error {
	current := a.state.Load()
	if err := a.membership.pinLevel(current.Settings.GetLevel()); err != nil {
		return err
	}
	// Without its base, the cache stays invalid until the save is complete.
	names, err := a.config.Disk.List(changesFileName)
	if err != nil {
		return err
	}
	for _, name := range append([]string{baseFileName}, names...) {
		if err := a.config.Disk.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	a.config.Logger.Info("fetched the cluster map again", "version", current.Version)
	return a.saveMap(current)
}
