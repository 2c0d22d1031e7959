package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/version"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// The leader raises the feature level in three steps, each of which covers every node that is not removed:
//
//  1. It asks each node whether it supports the level. A refusal changes nothing.
//  2. Each node pins the level as the format of its identity file. An earlier release reads that
//     file before its journal and its capacity disks, and exits with a version error.
//  3. It commits the level, provided that the map still has the incarnations that have pinned it.
//
// From then on a node joins only if it supports the level, and it pins the level before it stores a map.

const (
	// requestFormat is the format of a leaderRequest at every level.
	requestFormat = clustermap.Level1
	// levelCallTimeout bounds each of the first two steps.
	levelCallTimeout = 2 * time.Second
	// maxListedNodeCount limits the nodes that an error names.
	maxListedNodeCount = 20
)

// ErrUnsupportedLevel means that the cluster or the SSD has a feature level above this program's.
var ErrUnsupportedLevel = errors.New("feature level is not supported")

// checkFormat takes the format of a delta, a log entry or an identity, which is the lowest feature
// level that a program needs to use it.
func checkFormat(format clustermap.Level) error {
	if format < clustermap.Level1 || format > clustermap.LatestLevel {
		return fmt.Errorf("%w: level %d is required, but this program (version %s) supports levels %d to %d; install a later release",
			ErrUnsupportedLevel, format, version.GetVersion(), clustermap.Level1, clustermap.LatestLevel)
	}
	return nil
}

// levelRequest asks one incarnation of a node whether it supports Level.
type levelRequest struct {
	Level       clustermap.Level `json:"level"`
	Incarnation uint64           `json:"incarnation"`
	// PinsLevel also makes the node's SSD unusable for programs that do not support Level.
	PinsLevel bool `json:"pins_level,omitempty"`
}

func (m *Membership) handleLevelRequest(_ string, request levelRequest) (struct{}, error) {
	if err := checkFormat(request.Level); err != nil {
		return struct{}{}, err
	}
	if identity := m.GetIdentity(); identity.NodeID == 0 || identity.Incarnation != request.Incarnation {
		return struct{}{}, errors.New("the node is joining the cluster")
	}
	if !request.PinsLevel {
		return struct{}{}, nil
	}
	return struct{}{}, m.pinLevel(request.Level)
}

// pinLevel durably raises the format of the identity file to level, unless it is that high already.
func (m *Membership) pinLevel(level clustermap.Level) error {
	m.acquireLock()
	defer m.lock.Release(1)
	identity := m.identity
	if identity.Format >= level {
		return nil
	}
	identity.Format = level
	if err := m.saveIdentity(identity); err != nil {
		return fmt.Errorf("pin feature level %d: %w", level, err)
	}
	m.config.Logger.Info("pinned the feature level; this SSD can no longer be rolled back", "level", level)
	return nil
}

// acceptLevel precedes the installation of changes. It stops a node that does not support their
// level, and pins a new level on an SSD that has missed the finalization because it is an old copy.
func (a *Agent) acceptLevel(changes *delta) error {
	// A delta without a version is the refusal of a program that this one has replaced.
	if changes == nil || changes.Version == 0 || changes.ClusterID != a.identity.ClusterID || a.GetMap().HasLevel(changes.Format) {
		return nil
	}
	if err := checkFormat(changes.Format); err != nil {
		a.config.OnFailure(err)
		return err
	}
	return a.membership.pinLevel(changes.Format)
}

// chooseInitialLevel returns the highest level up to limit that all bootstrap nodes support.
func chooseInitialLevel(limit clustermap.Level, members []membershipResponse) clustermap.Level {
	level := cmp.Or(limit, clustermap.LatestLevel)
	for _, member := range members {
		level = min(level, member.MaxLevel)
	}
	return level
}

// checkJoiningLevel refuses a node whose program does not support the level in force.
func checkJoiningLevel(current *state, maxLevel clustermap.Level) error {
	if level := current.Settings.GetLevel(); maxLevel < level {
		return newInvalidError("the cluster is at feature level %d, but the joining program supports only level %d; install a later release", level, maxLevel)
	}
	return nil
}

// finalizeUpgrade raises the feature level to level, or names the nodes that prevent it.
func (l *leader) finalizeUpgrade(id protocol.RequestID, level clustermap.Level) error {
	if err := checkFormat(level); err != nil {
		return newInvalidError("the leader of the control group: %v", err)
	}
	asked := l.group.getState()
	if !asked.HasLevel(level) {
		if err := l.sendLevelRequests(asked, levelRequest{Level: level}); err != nil {
			return newInvalidError("the feature level is unchanged: %v", err)
		}
		if err := l.sendLevelRequests(asked, levelRequest{Level: level, PinsLevel: true}); err != nil {
			return newInvalidError("the feature level is unchanged, but some nodes can no longer be rolled back; finalize again: %v", err)
		}
	}
	return l.commitChange(id, sched.Forever, func(current *state) (*delta, error) { return planLevelChange(current, asked, level) })
}

// sendLevelRequests returns an error unless every node of current that is not removed accepts request.
func (l *leader) sendLevelRequests(current *state, request levelRequest) error {
	failures := make([]error, len(current.Nodes))
	sched.RunParallel(l.config.Scheduler, len(current.Nodes), func(index int) {
		if node := &current.Nodes[index]; node.State != clustermap.NodeRemoved {
			sent := request
			sent.Incarnation = node.Incarnation
			_, failures[index] = rpc.CallJSON[struct{}](context.Background(), l.config.Transport, node.Address, rpc.MethodCheckLevel, levelCallTimeout, sent)
		}
	})
	var reasons []string
	for index, err := range failures {
		if err != nil {
			reasons = append(reasons, fmt.Sprintf("node %d (%s): %v", index+1, current.Nodes[index].Address, err))
		}
	}
	return FormatLevelError(request.Level, reasons)
}

// FormatLevelError returns an error with the first reasons, one for each node that does not confirm
// level, or nil if there are none.
func FormatLevelError(level clustermap.Level, reasons []string) error {
	if len(reasons) == 0 {
		return nil
	}
	listed := strings.Join(reasons[:min(len(reasons), maxListedNodeCount)], "\n  ")
	if len(reasons) > maxListedNodeCount {
		listed += fmt.Sprintf("\n  and %d more", len(reasons)-maxListedNodeCount)
	}
	return fmt.Errorf("not every node confirms feature level %d; upgrade, start or remove:\n  %s", level, listed)
}

// planLevelChange raises the level if each node of current is an incarnation in pinned, the state
// whose nodes have pinned the level. Any other has joined since, with a program that may be older.
func planLevelChange(current, pinned *state, level clustermap.Level) (*delta, error) {
	changes := current.newDelta()
	if current.HasLevel(level) {
		return changes, nil
	}
	for _, node := range current.Nodes {
		if known := pinned.GetNode(node.ID); node.State != clustermap.NodeRemoved && (known == nil || known.Incarnation != node.Incarnation) {
			return nil, newInvalidError("the feature level is unchanged, because node %d (%s) has joined meanwhile; the other nodes can no longer be rolled back; finalize again", node.ID, node.Address)
		}
	}
	changes.setLevel(level)
	return changes, nil
}

func (d *delta) setLevel(level clustermap.Level) {
	if level >= clustermap.Level4 {
		d.Settings.Level3End = d.Settings.GetLevel3End()
	}
	d.Format, d.Settings.Level, d.changesSettings = level, level, true
}

// planLevel3End dates the step to level 4. Nodes may serve with the previous map until their leases expire.
func (l *leader) planLevel3End(current *state) (command, error) {
	now, isAgreed := l.group.agent.clock.Read()
	if current.Settings.Level3End != clustermap.OpenLevel3End || !isAgreed {
		return command{}, nil
	}
	changes := current.newDelta()
	changes.Settings.Level3End, changes.changesSettings = now.Timestamp.Add(LeaseExpiryTime).UnixMilli(), true
	return command{Delta: changes}, nil
}

// commitRaisedLevel stores the level of a map that state.apply has raised to clustermap.MinLevel.
func (l *leader) commitRaisedLevel() {
	for ; l.group.getState().isLevelUncommitted && !l.isStopped.Load(); sched.Sleep(l.config.Scheduler, heartbeatInterval) {
		// The loop repeats a commit that fails.
		_ = l.commitRequest(protocol.RequestID{}, func(current *state) (*delta, error) {
			changes := current.newDelta()
			changes.changesSettings = current.isLevelUncommitted
			return changes, nil
		})
	}
}
