package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/rpc"
)

// This release runs beside version 2.1 at feature level 2, and beside nothing older. A node does not start while an
// older one runs, so an upgrade that skips a release fails at its first node, which can be rolled back. An older node
// that starts later is stopped or locked out. See journal/decisions/supported-releases.md.

const releaseCheckInterval = 2 * time.Second

// checkRelease returns an error that matches rpc.ErrUnsupportedRelease unless this node can run beside the sender.
func (r *membershipResponse) checkRelease() error {
	switch {
	case !r.IsSupportedRelease:
		return fmt.Errorf("%w: it precedes version 2.1", rpc.ErrUnsupportedRelease)
	case r.NodeID != 0 && r.Format < clustermap.MinLevel && r.MaxLevel < clustermap.Level3:
		return fmt.Errorf("%w: it is at feature level %d", rpc.ErrUnsupportedRelease, r.Format)
	}
	return nil
}

// checkPeerRelease returns nil unless an unsupported release answers at address, and may belong to this cluster.
func (a *Agent) checkPeerRelease(address string) error {
	probe, err := ProbeNode(a.config.Transport, address)
	if errors.Is(err, rpc.ErrUnsupportedRelease) && (probe.Incarnation == 0 || probe.ClusterID == a.identity.ClusterID) {
		return fmt.Errorf("%s: %w", address, err)
	}
	return nil
}

// startReleaseChecks precedes the first use of the journal and the capacity disks. From clustermap.Level3 on,
// every node has confirmed its release.
func (a *Agent) startReleaseChecks() error {
	if a.GetMap().HasLevel(clustermap.Level3) {
		return nil
	}
	if err := a.checkAllReleases(); err != nil {
		return err
	}
	a.config.Scheduler.Go(a.runReleaseChecks)
	return a.membership.pinLevel(clustermap.MinLevel)
}

func (a *Agent) checkAllReleases() error {
	addresses := slices.Clone(a.config.Seeds)
	for _, node := range a.GetMap().Nodes {
		if node.State != clustermap.NodeRemoved && !slices.Contains(addresses, node.Address) {
			addresses = append(addresses, node.Address)
		}
	}
	failures := make([]error, len(addresses))
	sched.RunParallel(a.config.Scheduler, len(addresses), func(index int) {
		failures[index] = a.checkPeerRelease(addresses[index])
	})
	for _, err := range failures {
		// A node of version 1 cannot be stopped, but it is locked out of a cluster that has left level 1.
		if err != nil && (a.identity.Format < clustermap.MinLevel || !errors.Is(err, rpc.ErrVersion1Peer)) {
			return fmt.Errorf("%w; either stop all nodes before you start this release, "+
				"or first upgrade all of them to version 2.1 and run its `stripeseal upgrade finalize`", err)
		}
	}
	return nil
}

// runReleaseChecks probes random nodes until the upgrade is finalized. It sends an unsupported one an empty
// delta of the latest level, at which version 2 exits with a request to install a later release.
func (a *Agent) runReleaseChecks() {
	for !a.GetMap().HasLevel(clustermap.Level3) {
		sched.Sleep(a.config.Scheduler, releaseCheckInterval)
		nodes := a.GetMap().Nodes
		node := nodes[a.config.Scheduler.Random()%uint64(len(nodes))]
		if node.State == clustermap.NodeRemoved {
			continue
		}
		if err := a.checkPeerRelease(node.Address); err != nil {
			a.config.Logger.Error("refusing a node; install this release on it", "id", node.ID, "error", err)
			refusal := &delta{Format: clustermap.LatestLevel, ClusterID: a.identity.ClusterID}
			// The node exits without a response.
			_, _ = rpc.CallJSON[uint64](context.Background(), a.config.Transport, node.Address, rpc.MethodPushDelta, refreshTimeout, refusal)
		}
	}
}

// A node of version 1 accepts no connection from this release, so it gets no vote, log entry or request. But it
// ignores every delta of a higher level, and its gateway would serve with its cached credentials indefinitely. Any node
// therefore answers its heartbeat with a delta of level 1 that has no credentials, and its record as draining, so that
// it is not ready. No real map is without credentials, so the cache of a later release discards the result.

// isFromVersion1 reports whether the request is the heartbeat of such a node.
func (r *leaderRequest) isFromVersion1() bool { return r.Heartbeat != nil && r.MaxLevel == 0 }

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
