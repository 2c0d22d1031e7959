package control

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// ErrRemoved means that an operator has removed this node from the cluster.
var ErrRemoved = errors.New("this node has been removed from the cluster; to add the machine again, empty its directories")

// AgentConfig is the environment of Join and of an Agent.
type AgentConfig struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	// ClusterID, if not empty, is the only cluster that the node may belong to.
	ClusterID string
	Location  Location
	// Seeds are addresses of other nodes. There must be at least one.
	Seeds  []string
	Disk   device.Disk
	Store  kv.Store
	Server rpc.Server
	// ClientServer takes the handlers that authorize clients. They must not run before ConfirmMap returns.
	ClientServer rpc.Server
	// CheckBootstrapNode returns an error if the node must not become a bootstrap node of a new cluster.
	CheckBootstrapNode func() error
	// FindDiskOwner returns the node that the labels of the capacity disks name, 0 if they have none, or an error if that is unknown.
	FindDiskOwner func() (clusterID string, id clustermap.NodeID, err error)
	// CheckReplaceable returns nil if all data of the seed's cluster is readable without the nodes that do not answer,
	// ErrNodeNeeded if it is not and other machines have all their addresses, and otherwise another error.
	CheckReplaceable func(seed string) error
	// CheckRemoval returns an error if the node with id of the seed's cluster may hold data, and otherwise the map version of that check.
	CheckRemoval func(seed string, id clustermap.NodeID) (version uint64, _ error)
	// CheckReassignedID returns nil if the node has set its state aside, and the seed's cluster has full redundancy without it.
	// successor is the address of the node that has taken its ID.
	CheckReassignedID func(seed, successor string) error
	Transport         rpc.Transport
	// Audit may be nil.
	Audit *audit.Recorder
	// OnFailure receives an error of the SSD, ErrRemoved, ErrUnsupportedLevel or replication.ErrRolledBack.
	OnFailure func(error)
}

// Source supplies the content of heartbeats and is told about new maps. No method may block.
type Source interface {
	GetNodeReport() NodeReport
	GetDeviceCounters() []device.Counters
	NotifyMapChanged()
}

// Agent is a node's clustermap.Source and its connection to the control group.
type Agent struct {
	config     AgentConfig
	identity   Identity
	membership *Membership
	client     leaderClient
	cache      mapCache
	state      atomic.Pointer[state]
	versions   versionHistory
	clock      *clock.Clock
	// group is the node's replica of the control group, or nil.
	group           atomic.Pointer[group]
	heartbeatSignal sched.Signal
	saveSignal      sched.Signal
	exchangeSignal  sched.Signal
	addresses       addressBook
	// installLock orders the changes of state, and cacheLock guards cache.
	installLock, cacheLock *sched.Semaphore
	// isProvisional means that state may be older than a map that the node has used.
	isProvisional atomic.Bool
	isSuspended   atomic.Bool
	// leaseEnd is a scheduler time. See credential_lease.go.
	leaseEnd atomic.Int64
	// confirmedAt is a scheduler time at which state had every committed change, or 0.
	confirmedAt atomic.Int64

	mutex  sync.Mutex
	source Source
	// votedLeaseEnd has the scheduler time until which an answer of this node may count for the lease of another.
	votedLeaseEnd map[clustermap.NodeID]time.Duration
	// nextRefresh is shared by the callers of RefreshMap that arrive while isRefreshing.
	nextRefresh  *refresh
	isRefreshing bool
}

type refresh struct {
	done sched.Event
	err  *protocol.Error
}

// NewAgent loads the cached map of a node that has joined, and serves it. If the cache is damaged,
// it may block until the control group answers.
func NewAgent(config AgentConfig, membership *Membership) (*Agent, error) {
	identity := membership.GetIdentity()
	agent := &Agent{
		config: config, identity: identity, membership: membership,
		client:          leaderClient{scheduler: config.Scheduler, transport: config.Transport, seeds: config.Seeds},
		cache:           mapCache{disk: config.Disk},
		heartbeatSignal: config.Scheduler.NewSignal(),
		saveSignal:      config.Scheduler.NewSignal(),
		exchangeSignal:  config.Scheduler.NewSignal(),
		addresses:       addressBook{announcements: map[clustermap.NodeID]receivedAnnouncement{}},
		votedLeaseEnd:   map[clustermap.NodeID]time.Duration{},
		installLock:     sched.NewSemaphore(config.Scheduler, 1),
		cacheLock:       sched.NewSemaphore(config.Scheduler, 1),
	}
	if err := agent.loadMap(); err != nil {
		return nil, err
	}
	if err := agent.startReleaseChecks(); err != nil {
		return nil, err
	}
	agent.client.pinger = router.New(config.Scheduler, config.Transport, agent)
	agent.addHandlers()
	config.Scheduler.Go(agent.runCacheWriter)
	config.Scheduler.Go(agent.runAddressExchange)
	return agent, nil
}

func (a *Agent) loadMap() error {
	cached, err := a.cache.load()
	if err == nil {
		a.state.Store(cached)
		a.versions.addVersion(cached.Version, a.config.Scheduler.Now())
		return a.checkOwnRecord(cached)
	}
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	a.config.Logger.Warn("the cached cluster map is damaged", "error", err)
	recovered, isProvisional, err := a.recoverMap()
	if err != nil {
		return err
	}
	a.state.Store(recovered)
	a.isProvisional.Store(isProvisional)
	if isProvisional {
		return nil
	}
	return a.replaceCache()
}

// Start begins the heartbeats, once the node serves.
func (a *Agent) Start(source Source) {
	a.mutex.Lock()
	a.source = source
	a.mutex.Unlock()
	source.NotifyMapChanged()
	a.config.Scheduler.Go(func() { a.runHeartbeats(source) })
	a.config.Scheduler.Go(a.runLeaseVoterPolls)
}

// SendHeartbeat makes the next heartbeat leave at once. It does not block.
func (a *Agent) SendHeartbeat() { a.heartbeatSignal.Notify() }

// SetSuspended stops or resumes the heartbeats. Without them the node becomes down, and then lost.
func (a *Agent) SetSuspended(isSuspended bool) {
	a.isSuspended.Store(isSuspended)
	a.heartbeatSignal.Notify()
}

// GetMap implements clustermap.Source.
func (a *Agent) GetMap() *clustermap.Map { return a.addresses.overrideAddresses(&a.state.Load().Map) }

// GetPublicMap returns the cached map without credentials, and the version in which a node's
// record last changed.
func (a *Agent) GetPublicMap() (public *clustermap.Map, nodesVersion uint64) {
	current := a.state.Load()
	copied := current.Map
	copied.Credentials = nil
	return &copied, current.getNodesVersion()
}

// GetOwnHealthVersion returns the map version in which this node's state last changed.
func (a *Agent) GetOwnHealthVersion() uint64 {
	return a.state.Load().nodeRecords[a.identity.NodeID-1].HealthVersion
}

// RefreshMap implements clustermap.Source. A failure of the control group is a *protocol.Error.
func (a *Agent) RefreshMap(ctx context.Context) (*clustermap.Map, error) {
	a.mutex.Lock()
	if a.nextRefresh == nil {
		a.nextRefresh = &refresh{}
	}
	awaited := a.nextRefresh
	if !a.isRefreshing {
		a.isRefreshing = true
		a.config.Scheduler.Go(a.runRefreshes)
	}
	a.mutex.Unlock()
	if !awaited.done.Wait(ctx, a.config.Scheduler, sched.Forever) {
		return nil, ctx.Err()
	}
	if awaited.err != nil {
		return nil, protocol.NewError(protocol.StatusUnavailable, "%s", awaited.err.Message)
	}
	return a.GetMap(), nil
}

// runRefreshes starts each request after all its callers have arrived, which makes it
// linearizable for each of them.
func (a *Agent) runRefreshes() {
	for {
		a.mutex.Lock()
		next := a.nextRefresh
		a.nextRefresh, a.isRefreshing = nil, next != nil
		a.mutex.Unlock()
		if next == nil {
			return
		}
		var response leaderResponse
		if response, next.err = a.callLeader(leaderRequest{}, refreshTimeout); response.IsInMinority && !a.HasCurrentCredentials() {
			// A new leader has not heard from half of the nodes yet, and a client's request may be waiting for the lease.
			a.WaitForLease()
		}
		next.done.Set()
	}
}

// callLeader installs the changes that come with the response.
func (a *Agent) callLeader(request leaderRequest, timeout time.Duration) (leaderResponse, *protocol.Error) {
	sentAt := a.config.Scheduler.Now()
	response, failure := a.client.call(context.Background(), a.GetMap(), request, timeout)
	if failure != nil {
		a.exchangeSignal.Notify()
		return response, failure
	}
	if err := a.install(response.Delta); err != nil {
		return response, protocol.NewError(protocol.StatusInterrupted, "install the cluster map: %v", err)
	}
	if !response.JudgesNodes {
		a.dropDemotions()
	}
	a.confirmedAt.Store(int64(sentAt))
	if !response.IsInMinority {
		a.renewLease(sentAt)
	}
	return response, nil
}

func (a *Agent) runHeartbeats(source Source) {
	isConnected, isAwaitingLease := true, false
	var countersDueAt time.Duration
	for {
		for a.isSuspended.Load() {
			// The gateway still needs the map. A failure is repeated in the next interval.
			_, _ = a.callLeader(leaderRequest{}, refreshTimeout)
			a.heartbeatSignal.Wait(context.Background(), heartbeatInterval)
		}
		sent := &heartbeat{
			Location:     a.config.Location,
			NodeCounters: NodeCounters{Node: a.identity.NodeID, Incarnation: a.identity.Incarnation},
			NodeReport:   source.GetNodeReport(),
		}
		startedAt := a.config.Scheduler.Now()
		if current := a.state.Load(); startedAt >= countersDueAt || !current.IsLarge() || !current.HasLevel(clustermap.Level4) {
			sent.Devices, countersDueAt = source.GetDeviceCounters(), startedAt+counterInterval
		}
		_, failure := a.callLeader(leaderRequest{Heartbeat: sent}, refreshTimeout)
		if failure != nil && isConnected {
			a.config.Logger.Warn("heartbeat failed", "error", failure.Message)
		} else if failure == nil && !isConnected {
			a.config.Logger.Info("heartbeats have resumed")
		}
		isConnected = failure == nil
		interval := heartbeatInterval
		if isConnected && a.leaseEnd.Load() == 0 {
			// The shards that this node leads refuse clients. If all nodes start together, the second heartbeat gives the lease.
			if isAwaitingLease {
				a.config.Scheduler.Go(a.pollLeaseVoters)
			}
			interval, isAwaitingLease = firstLeaseInterval, true
		}
		a.heartbeatSignal.Wait(context.Background(), max(0, startedAt+interval-a.config.Scheduler.Now()))
	}
}
