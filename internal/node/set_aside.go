package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/recovery"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/storage/kv"
)

const (
	// The pause between two checks of the cluster's redundancy doubles within these limits.
	minRedundancyCheckInterval, maxRedundancyCheckInterval = 500 * time.Millisecond, 10 * time.Second
	// setAsideEraseTimeout is how long a purge waits for the removal of set-aside state.
	setAsideEraseTimeout = 3 * time.Second
)

// RequiresSetAside reports whether err means that the index or the journal is damaged or an old copy.
func RequiresSetAside(err error) bool {
	isCause := func(cause error) bool { return errors.Is(err, cause) }
	return slices.ContainsFunc([]error{replication.ErrRolledBack, journal.ErrCorrupt, kv.ErrCorrupt, control.ErrCorrupt, ErrUnreadable}, isCause) &&
		!isCause(device.ErrNewerFormat) && !isCause(control.ErrUnsupportedLevel)
}

// SetAsideStates is the SSD states that earlier starts have set aside. Its methods may block.
type SetAsideStates interface {
	recovery.SetAsideStates
	Remove(name string) error
}

// setAsideCollector removes set-aside states and payloads once nothing can need them.
type setAsideCollector struct {
	config *Config
	signal sched.Signal
	// names is the result of the last listing, for status reports.
	names atomic.Pointer[[]string]
}

func newSetAsideCollector(config *Config) *setAsideCollector {
	collector := &setAsideCollector{config: config, signal: config.Scheduler.NewSignal()}
	collector.names.Store(new([]string))
	return collector
}

func (c *setAsideCollector) getNames() []string { return *c.names.Load() }

func (c *setAsideCollector) list() (states, payloads []string, err error) {
	states, statesErr := c.config.SetAsideStates.List()
	payloads, payloadsErr := c.config.SSD.List(journal.SetAsidePrefix)
	c.names.Store(new(slices.Concat(states, payloads)))
	return states, payloads, errors.Join(statesErr, payloadsErr)
}

func (c *setAsideCollector) run() {
	for interval := minRedundancyCheckInterval; ; {
		err := c.collect()
		if err != nil {
			c.config.Logger.Warn("cannot remove set-aside state", "error", err)
		}
		c.signal.Wait(context.Background(), interval)
		interval = min(2*interval, maxRedundancyCheckInterval)
	}
}

// collect needs two observations, since a leader learns of a lost payload only after it is set aside.
func (c *setAsideCollector) collect() error {
	states, payloads, err := c.list()
	if err != nil || len(states)+len(payloads) == 0 {
		return err
	}
	for range 2 {
		sched.Sleep(c.config.Scheduler, minRedundancyCheckInterval)
		if !c.isClusterRedundant() {
			return nil
		}
	}
	for _, name := range states {
		err = errors.Join(err, c.config.SetAsideStates.Remove(name))
	}
	for _, name := range payloads {
		err = errors.Join(err, c.config.SSD.Remove(name))
	}
	if err != nil {
		return err
	}
	c.config.Logger.Info("removed set-aside state, because every group has full redundancy", "names", slices.Concat(states, payloads))
	_, _, err = c.list()
	return err
}

// isClusterRedundant covers every group, because damaged state cannot tell which groups it has.
func (c *setAsideCollector) isClusterRedundant() bool {
	return status.Collect(context.Background(), c.config.Scheduler, c.config.Transport, []string{c.config.Location.Address}).IsFullyRedundant
}

// checkErasable returns an error if set-aside state, which may hold deleted tiles, is not removed in time.
func (c *setAsideCollector) checkErasable() error {
	const pollInterval = 100 * time.Millisecond
	scheduler := c.config.Scheduler
	for deadline := scheduler.Now() + setAsideEraseTimeout; ; sched.Sleep(scheduler, pollInterval) {
		states, payloads, err := c.list()
		if err != nil || len(states)+len(payloads) == 0 {
			return err
		}
		if scheduler.Now() >= deadline {
			return fmt.Errorf("set-aside state may hold deleted tiles: %v", slices.Concat(states, payloads))
		}
		c.signal.Notify()
	}
}

// checkBootstrapNode refuses to bootstrap a cluster, whose orphan sweep would free the chunks of the earlier one.
func checkBootstrapNode(states SetAsideStates) error {
	names, err := states.List()
	if err == nil && len(names) > 0 {
		return fmt.Errorf("the node has the set-aside state of an earlier cluster in %v; delete that first, if its tiles are not needed", names)
	}
	return err
}

// checkReassignedID implements control.AgentConfig.CheckReassignedID, and records the disks that may be relabeled.
// Without set-aside state, they may be those of a running node.
func (c *Config) checkReassignedID(scanner *chunkstore.Scanner, seed, successor string) error {
	names, err := c.SetAsideStates.List()
	switch {
	case err != nil:
		return err
	case len(names) == 0:
		return errors.New("return them to that node, or erase them")
	case !status.Collect(context.Background(), c.Scheduler, c.Transport, []string{seed}).IsFullyRedundant &&
		!status.LacksOnlyANode(context.Background(), c.Scheduler, c.Transport, seed):
		return errors.New("this machine joins under a new ID once the cluster has full redundancy, or all that four nodes can have")
	}
	states := make([]device.Disk, len(names))
	for index, name := range names {
		if states[index], err = c.SetAsideStates.OpenDisk(name); err != nil {
			return err
		}
	}
	finder := checkpoint.Finder{Scheduler: c.Scheduler, Transport: c.Transport, Addresses: []string{successor}}
	// The control group has no chunks. After an error, the listing is empty and adds no disk.
	inventory, _ := finder.ListChunks(clustermap.ControlShard)
	return chunkstore.RecordFormerDisks(c.SSD, states, scanner.ListDisksNotIn(&inventory.Listings[0]))
}
