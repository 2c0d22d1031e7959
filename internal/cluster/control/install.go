package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/storage/device"
)

const (
	// minSaveInterval batches the saves of changes that take effect before they are durable.
	minSaveInterval = 500 * time.Millisecond
	// revocationTimeout is how long a revoked credential stays valid while a slow SSD saves the map.
	revocationTimeout = 500 * time.Millisecond
)

var errInstallTimeout = errors.New("the SSD is still saving an earlier map")

// install makes a newer map durable, and then current. Only a change that is confined to the records
// of nodes and to the preferred leaders takes effect first: those follow the heartbeats, and a failover must not wait for an SSD.
func (a *Agent) install(changes *delta) error {
	if err := a.acceptLevel(changes); err != nil {
		return err
	}
	if current := a.state.Load(); changes == nil || changes.ClusterID == current.ClusterID && changes.Version <= current.Version {
		return nil
	}
	if !a.installLock.Acquire(context.Background(), 1, refreshTimeout) {
		return errInstallTimeout
	}
	defer a.installLock.Release(1)
	current := a.state.Load()
	next, err := current.apply(changes)
	if err != nil || next == current {
		return err
	}
	if err := a.checkOwnRecord(next); err != nil {
		a.config.OnFailure(err)
		if !errors.Is(err, ErrRemoved) {
			return err
		}
		a.state.Store(next)
		return nil
	}
	a.versions.addVersion(next.Version, a.config.Scheduler.Now())
	switch {
	case a.isProvisional.Load():
	case changes.Access == nil && len(changes.BucketPages) == 0 && current.keepsShards(changes) && next.Settings == current.Settings:
		defer a.saveSignal.Notify()
	default:
		if err := a.saveBeforeUse(current, next); err != nil {
			a.config.OnFailure(err)
			return err
		}
	}
	a.state.Store(next)
	a.mutex.Lock()
	source := a.source
	a.mutex.Unlock()
	if source != nil {
		source.NotifyMapChanged()
	}
	return nil
}

// keepsShards reports whether changes leave the shards of s as they are, apart from the order of their nodes.
func (s *state) keepsShards(changes *delta) bool {
	return !slices.ContainsFunc(changes.Shards, func(record shardRecord) bool {
		return int(record.ID) >= len(s.shardRecords) || !isReordering(&s.shardRecords[record.ID], &record)
	})
}

// checkOwnRecord returns the error that stops this node under current, or nil.
func (a *Agent) checkOwnRecord(current *state) error {
	switch node := current.GetNode(a.identity.NodeID); {
	case node == nil:
		return fmt.Errorf("version %d of the cluster map has no node %d", current.Version, a.identity.NodeID)
	case node.Incarnation != a.identity.Incarnation:
		return fmt.Errorf("%w: the SSD has incarnation %d, but the cluster map has %d", replication.ErrRolledBack, a.identity.Incarnation, node.Incarnation)
	case node.State == clustermap.NodeRemoved:
		return ErrRemoved
	}
	return nil
}

// saveBeforeUse saves next. If that is slow, current loses the credentials that next has revoked.
func (a *Agent) saveBeforeUse(current, next *state) (err error) {
	var saved sched.Event
	a.config.Scheduler.Go(func() {
		err = a.saveMap(next)
		saved.Set()
	})
	if !saved.Wait(context.Background(), a.config.Scheduler, revocationTimeout) {
		restricted := *current
		restricted.Credentials = cloneMap(current.Credentials)
		maps.DeleteFunc(restricted.Credentials, func(key string, _ clustermap.Credential) bool { return !next.hasCredential(key) })
		a.state.Store(&restricted)
		saved.Wait(context.Background(), a.config.Scheduler, sched.Forever)
	}
	return err
}

// saveMap leaves a save that fails on a full SSD to runCacheWriter.
func (a *Agent) saveMap(current *state) error {
	a.cacheLock.Acquire(context.Background(), 1, sched.Forever)
	defer a.cacheLock.Release(1)
	err := a.cache.save(current)
	if errors.Is(err, device.ErrNoSpace) {
		a.saveSignal.Notify()
		err = a.cache.invalidateIfRevoked(current)
	}
	if err != nil {
		return fmt.Errorf("cache the cluster map: %w", err)
	}
	return nil
}

func (a *Agent) runCacheWriter() {
	for {
		a.saveSignal.Wait(context.Background(), sched.Forever)
		if err := a.saveMap(a.state.Load()); err != nil {
			a.config.OnFailure(err)
			return
		}
		sched.Sleep(a.config.Scheduler, minSaveInterval)
	}
}
