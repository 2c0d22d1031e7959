package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

const (
	identityFileName = "identity"
	// The initial map stays on the bootstrap nodes, so that an interrupted Bootstrap can resume.
	initialMapFileName = "map-initial"
	joinRetryInterval  = 500 * time.Millisecond
)

// ErrCorrupt means that a file of this package is missing from the SSD or damaged.
var ErrCorrupt = errors.New("SSD metadata is damaged")

// Identity is the content of the SSD's identity file. ClusterID and NodeID are zero until the
// node has joined.
type Identity struct {
	// Format is the pinned feature level: a program that does not support it refuses the SSD.
	Format      clustermap.Level  `json:"format"`
	ClusterID   string            `json:"cluster_id"`
	NodeID      clustermap.NodeID `json:"node_id"`
	Incarnation uint64            `json:"incarnation"`
	// NeedsBootstrap marks a bootstrap node that has not created its initial replicas yet.
	NeedsBootstrap bool `json:"needs_bootstrap,omitempty"`
	// FormerNodeID is the ID that another machine has taken from this one, and that its capacity disks may still have.
	FormerNodeID clustermap.NodeID `json:"former_node_id,omitempty"`
}

type membershipRequest struct {
	// The response has the initial map if that contains Incarnation, or with IncludesInitial.
	Incarnation     uint64 `json:"incarnation"`
	IncludesInitial bool   `json:"includes_initial"`
	// JoinerAddress is that of the sender, if it waits to join.
	JoinerAddress string `json:"joiner_address,omitempty"`
	// ChecksBootstrapNode makes an empty node fill in BootstrapNodeRefusal.
	ChecksBootstrapNode bool `json:"checks_founder,omitempty"` //nolint:misspell // Version 2.1 sends this name.
}

type membershipResponse struct {
	Identity
	Location
	HasInitial bool   `json:"has_initial"`
	Initial    *delta `json:"initial,omitempty"`
	// MaxLevel is the highest feature level of the node.
	MaxLevel clustermap.Level `json:"max_level,omitempty"`
	// IsSupportedRelease is true from version 2.1 on.
	IsSupportedRelease bool `json:"continues_stale_logs,omitempty"`
	// Contacts is described at NodeProbe. A joining node gets none.
	Contacts []string `json:"contacts,omitempty"`
	// BootstrapNodeRefusal is the error of AgentConfig.CheckBootstrapNode, or empty. It is nil unless requested.
	BootstrapNodeRefusal *string `json:"founder_refusal,omitempty"` //nolint:misspell // Version 2.1 sends this name.
}

// Membership is a node's identity in a cluster.
type Membership struct {
	config AgentConfig
	joined sched.Event
	// lock guards identity and its file.
	lock     *sched.Semaphore
	identity Identity
	joiners  joinerSet
}

// Join returns once the node belongs to a cluster. An empty node takes a new incarnation, and
// waits until Bootstrap includes it or a cluster admits it through a seed. It never creates a
// cluster by itself.
func Join(config AgentConfig) (*Membership, error) {
	membership := &Membership{config: config, lock: sched.NewSemaphore(config.Scheduler, 1)}
	if err := membership.loadIdentity(); err != nil {
		return nil, err
	}
	incarnation := membership.identity.Incarnation
	if membership.identity.NodeID != 0 {
		membership.joined.Set()
	} else {
		config.Logger.Info("this node is empty; it waits for `stripeseal init` or for a seed that belongs to a cluster")
	}
	rpc.HandleJSON(config.Server, rpc.MethodGetMembership, membership.handleGetMembership)
	rpc.HandleJSON(config.Server, rpc.MethodCheckLevel, membership.handleLevelRequest)
	rpc.HandleJSON(config.Server, rpc.MethodAdmitNode, membership.handleAdmission)
	rpc.HandleJSON(config.Server, rpc.MethodBootstrap, func(_ string, initial *delta) (struct{}, error) {
		return struct{}{}, membership.acceptInitialMap(initial)
	})
	var lastFailure string
	for attempt := config.Scheduler.Random(); !membership.joined.IsSet(); attempt++ {
		delay := joinRetryInterval
		err := membership.joinThroughSeed(config.Seeds[attempt%uint64(len(config.Seeds))], incarnation)
		if errors.Is(err, ErrRemoved) {
			return nil, err
		}
		if errors.Is(err, rpc.ErrNotSent) {
			delay /= time.Duration(len(config.Seeds))
		} else if err != nil && err.Error() != lastFailure {
			lastFailure = err.Error()
			config.Logger.Warn("cannot join through a seed", "error", err)
		}
		membership.joined.Wait(context.Background(), config.Scheduler, delay)
	}
	return membership, nil
}

func (m *Membership) acquireLock() { m.lock.Acquire(context.Background(), 1, sched.Forever) }

// GetIdentity returns the node's identity.
func (m *Membership) GetIdentity() Identity {
	m.acquireLock()
	defer m.lock.Release(1)
	return m.identity
}

func (m *Membership) newIdentity() Identity {
	return Identity{Format: clustermap.Level1, Incarnation: m.config.Scheduler.Random() | 1}
}

func (m *Membership) loadIdentity() error {
	content, err := m.config.Disk.ReadFile(identityFileName)
	if errors.Is(err, fs.ErrNotExist) || device.IsFileDamaged(err) {
		err = m.restoreIdentity(err)
	} else if err == nil {
		err = errors.Join(json.Unmarshal(content, &m.identity), checkFormat(m.identity.Format))
	}
	if err != nil {
		return fmt.Errorf("read the SSD's %s: %w", identityFileName, err)
	}
	return m.checkCluster(m.identity.ClusterID)
}

func (m *Membership) checkCluster(clusterID string) error {
	if expected := m.config.ClusterID; expected != "" && clusterID != "" && !MatchesClusterID(clusterID, expected) {
		return fmt.Errorf("the SSD or the seed belongs to cluster %s, but cluster_id is %s", clusterID, expected)
	}
	return nil
}

func (m *Membership) writeJSON(name string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return m.config.Disk.WriteFile(name, content)
}

func (m *Membership) saveIdentity(identity Identity) error {
	err := m.writeJSON(identityFileName, identity)
	if err == nil {
		m.identity = identity
	}
	return err
}

// FinishBootstrap calls createReplicas with the initial map if this is a bootstrap node on which no
// such call has succeeded yet.
func (m *Membership) FinishBootstrap(createReplicas func(initial *clustermap.Map) error) error {
	m.acquireLock()
	defer m.lock.Release(1)
	if !m.identity.NeedsBootstrap {
		return nil
	}
	stored, _, err := readDelta(m.config.Disk, initialMapFileName)
	if err != nil {
		return err
	} else if stored == nil {
		return fmt.Errorf("%w: %s is missing", ErrCorrupt, initialMapFileName)
	}
	initial, err := new(state).apply(stored)
	if err == nil {
		err = createReplicas(&initial.Map)
	}
	if err != nil {
		return fmt.Errorf("create the initial replicas: %w", err)
	}
	identity := m.identity
	identity.NeedsBootstrap = false
	return m.saveIdentity(identity)
}

func (d *delta) hasIncarnation(incarnation uint64) bool {
	return slices.ContainsFunc(d.Nodes, func(record nodeRecord) bool { return record.Incarnation == incarnation })
}

func (m *Membership) handleGetMembership(_ string, request membershipRequest) (membershipResponse, error) {
	response := membershipResponse{Identity: m.GetIdentity(), Location: m.config.Location, MaxLevel: clustermap.LatestLevel, IsSupportedRelease: true}
	if now := m.config.Scheduler.Now(); request.JoinerAddress != "" {
		m.joiners.addAddress(request.JoinerAddress, now)
	} else {
		response.Contacts = slices.Concat(m.config.Seeds, m.joiners.listAddresses(now))
	}
	if response.NodeID == 0 {
		if request.ChecksBootstrapNode {
			response.BootstrapNodeRefusal = new("")
			if err := m.config.CheckBootstrapNode(); err != nil {
				*response.BootstrapNodeRefusal = err.Error()
			}
		}
		return response, nil
	}
	initial, _, err := readDelta(m.config.Disk, initialMapFileName)
	if errors.Is(err, ErrCorrupt) {
		return response, nil // Other bootstrap nodes have it, and only an unfinished Bootstrap needs it.
	}
	response.HasInitial = initial != nil && initial.ClusterID == response.ClusterID
	if response.HasInitial && (request.IncludesInitial || initial.hasIncarnation(request.Incarnation)) {
		response.Initial = initial
	}
	return response, err
}

func (m *Membership) acceptInitialMap(initial *delta) error {
	admitted, err := new(state).apply(initial)
	if err != nil {
		return err
	}
	return m.acceptMap(admitted, true)
}

// acceptMap durably makes the node a member of the cluster whose map contains its incarnation.
func (m *Membership) acceptMap(admitted *state, isInitial bool) error {
	m.acquireLock()
	defer m.lock.Release(1)
	identity := m.identity
	record := admitted.findNodeByIncarnation(identity.Incarnation)
	switch {
	case identity.NodeID != 0 && identity.ClusterID == admitted.ClusterID:
		return nil
	case identity.NodeID != 0:
		return fmt.Errorf("the node already belongs to cluster %s", identity.ClusterID)
	case record == nil:
		return fmt.Errorf("the map does not contain incarnation %d", identity.Incarnation)
	}
	err := m.checkCluster(admitted.ClusterID)
	if err == nil && isInitial {
		err = m.config.CheckBootstrapNode()
	}
	if err == nil && isInitial {
		err = m.writeJSON(initialMapFileName, admitted.getDelta(0))
	}
	if err == nil {
		err = (&mapCache{disk: m.config.Disk}).save(admitted)
	}
	if err == nil {
		identity.ClusterID, identity.NodeID, identity.NeedsBootstrap = admitted.ClusterID, record.ID, isInitial
		identity.Format = admitted.Settings.GetLevel()
		err = m.saveIdentity(identity)
	}
	if err != nil {
		return err
	}
	m.config.Logger.Info("joined the cluster", "cluster", identity.ClusterID, "id", identity.NodeID)
	m.joined.Set()
	return nil
}
