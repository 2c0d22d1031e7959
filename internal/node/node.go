// Package node assembles one node. Start wires the components on any scheduler, disks and
// network, including those of the simulation. Run is the process that a machine runs.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/health"
	"stripeseal/internal/cluster/recovery"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/object"
	"stripeseal/internal/shard"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/transport/rpc"
)

// The gateway keeps hot tiles in one part in hotTileDivisor of Config.CacheSize.
const hotTileDivisor = 8

// Config is the environment of a node. Zero sizes mean the defaults of the components.
type Config struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	// ClusterID, if not empty, is the only cluster that the node may belong to.
	ClusterID string
	Location  control.Location
	// Seeds are addresses through which an empty node joins. There must be at least one.
	Seeds []string

	SSD            device.Disk
	Store          kv.Store
	SetAsideStates SetAsideStates
	CapacityDisks  []CapacityDisk
	Server         rpc.Server
	Transport      rpc.Transport

	JournalCapacity   int64
	JournalExtentSize int64
	CacheSize         int64
	// WorkMemorySize is that of the admission.Memory.
	WorkMemorySize int64
	// These are described at shard.Config.
	PayloadCacheSize, EntryCacheSize, SplitTileCount, SplitLoad int64
	// These are described at replication.Config.
	TruncationLogSize int64
	SnapshotChunkSize int
	// ScrubPeriod is the time in which every chunk and every staged payload is verified once.
	ScrubPeriod time.Duration
	// IsPacingDisabled is described at chunkstore.Config. It also turns the governor off: redundancy and
	// space then return sooner, and puts wait longer. It is for measuring that; see journal/decisions/governor.md.
	IsPacingDisabled bool
	StagingCode      replication.StagingCode

	// GetNodeSecret returns the secret that encrypts the cluster map in checkpoints.
	GetNodeSecret func() string
	// GetAcceptedNodeSecret, unless nil, returns another secret that may have encrypted it.
	GetAcceptedNodeSecret func() string
	// Audit is nil if the node keeps no audit log.
	Audit *audit.Recorder
	// OnJoined, if not nil, receives the node's map source before the node serves.
	OnJoined func(maps clustermap.Source)
	// OnFailure must end the process. If RequiresSetAside(err), the next start needs an empty SSD and
	// an empty Store, with these in SetAsideStates. The same holds for an error of Start.
	OnFailure func(err error)

	// governor, if not nil, is the one that Store already has.
	governor *admission.Governor
	// drives, if not nil, has the drives of earlier starts.
	drives *driveList
	// getSSDSpace, checkSSDPaths and listCertificates are nil in the simulation.
	checkSSDPaths    func() error
	getSSDSpace      func() (device.Space, error)
	listCertificates func() []status.Certificate
}

// prepareGovernor sets governor, unless it is set or pacing is disabled.
func (c *Config) prepareGovernor() {
	if c.governor == nil && !c.IsPacingDisabled {
		c.governor = admission.NewGovernor(c.Scheduler)
	}
}

// Node is a running node. It has no shutdown path.
type Node struct {
	Identity control.Identity
	Agent    *control.Agent
	Host     *replication.Host
	Chunks   *chunkstore.Store
	Shards   *shard.Service
	Clock    *clock.Clock
	Prober   *health.Prober
	// Client has all permissions.
	Client *client.Client
	// AuditLog is nil if Config.Audit is.
	AuditLog *auditlog.Writer

	config      Config
	application *application
	mapChanged  sched.Signal
	counters    *counterWriter
	ssdWatchdog *device.Watchdog
	setAside    *setAsideCollector
	collector   *object.Collector
	// clientServer has the handlers that need a confirmed map.
	clientServer *rpc.DeferredServer
	// ssdFileReplacement is nil, or an error that matches device.ErrDisplaced.
	ssdFileReplacement atomic.Pointer[error]
	// suspensionMutex orders the calls of updateSuspension.
	suspensionMutex sync.Mutex
}

// Start returns once the node serves. An empty node blocks until control.Bootstrap includes it or
// it has joined through a seed.
func Start(config Config) (*Node, error) {
	if config.drives == nil {
		config.drives = newDriveList(config.SSD, status.DeviceInfo{})
	}
	config.prepareGovernor()
	config.drives.setCapacityDisks(config.CapacityDisks)
	clientServer := &rpc.DeferredServer{}
	sources := serveChunkSources(&config)
	recovery.ServeSetAsideMaps(config.Server, config.Logger, config.SetAsideStates)
	agentConfig := control.AgentConfig{
		Scheduler: config.Scheduler, Logger: config.Logger, ClusterID: config.ClusterID, Location: config.Location, Seeds: config.Seeds,
		Disk: config.SSD, Store: config.Store, Server: config.Server, Transport: config.Transport, OnFailure: config.OnFailure,
		ClientServer: clientServer, Audit: config.Audit, CheckBootstrapNode: func() error {
			return errors.Join(checkBootstrapNode(config.SetAsideStates), sources.scanner.CheckUnused())
		},
		FindDiskOwner:     sources.scanner.FindOwner,
		CheckReassignedID: func(seed, successor string) error { return config.checkReassignedID(sources.scanner, seed, successor) },
		CheckReplaceable: func(seed string) error {
			return status.CheckReplaceable(context.Background(), config.Scheduler, config.Transport, seed)
		},
	}
	clockServer := clock.Serve(config.Server, config.Scheduler)
	membership, err := control.Join(agentConfig)
	if err != nil {
		return nil, err
	}
	node := &Node{Identity: membership.GetIdentity(), config: config, mapChanged: config.Scheduler.NewSignal(), clientServer: clientServer}
	if node.Agent, err = control.NewAgent(agentConfig, membership); err != nil {
		return nil, err
	}
	node.Agent.CheckFence()
	if err := node.Agent.SaveBackup(); err != nil {
		return nil, fmt.Errorf("save the identity in the index: %w", err)
	}
	node.Clock = clock.Start(clock.Config{
		Scheduler: config.Scheduler, Transport: config.Transport, NodeID: node.Identity.NodeID, Maps: node.Agent, Server: clockServer,
	})
	node.Agent.SetClock(node.Clock)
	node.startProber()
	node.Client = client.NewEmbedded(config.Scheduler, config.Transport, node.Agent, node.Clock, config.governor, config.CacheSize/hotTileDivisor)
	node.collector = object.NewCollector(config.Scheduler, node.Agent, client.NewObjectStore(node.Client))
	node.setAside = newSetAsideCollector(&node.config)
	if err := node.openStorage(sources, membership); err != nil {
		return nil, err
	}
	if err := node.watchSSD(); err != nil {
		return nil, err
	}
	if err := membership.FinishBootstrap(node.Host.Bootstrap); err != nil {
		return nil, err
	}
	recovery.Serve(recovery.Config{
		Scheduler: config.Scheduler, Logger: config.Logger, Identity: node.Identity, Agent: node.Agent, Host: node.Host,
		ListNodeSecrets: node.listNodeSecrets, Objects: node.collector,
		SweepUploads: node.sweepUploads, CreateBucket: node.Client.CreateBucket,
		SetAsideStates: config.SetAsideStates, Transport: config.Transport, Server: config.Server, ClientServer: clientServer, Audit: config.Audit,
	})
	if err := node.Agent.ConfirmMap(); err != nil {
		return nil, err
	}
	node.startAudit()
	status.UsageSource{
		Scheduler: config.Scheduler, Transport: config.Transport, Maps: node.Agent, AuthorizeAdmin: node.Agent.AuthorizeAdmin, AddUsage: node.Shards.AddUsage,
	}.Serve(clientServer)
	if config.OnJoined != nil {
		config.OnJoined(node.Agent)
	}
	clientServer.Register(config.Server)
	node.counters = startCounterWriter(&node.config)
	rpc.HandleJSONFrom(config.Server, rpc.MethodGetReport, control.AuditDenials(config.Audit, audit.ActionReadStatus, node.handleGetReport))
	rpc.HandleJSON(config.Server, rpc.MethodEstimateRebalance, node.handleEstimateRebalance)
	node.Agent.Start(node)
	config.Scheduler.Go(node.runLifecycle)
	config.Scheduler.Go(node.runSweeper)
	config.Scheduler.Go(node.collector.Run)
	config.Scheduler.Go(node.runMapWatcher)
	config.Scheduler.Go(node.setAside.run)
	config.Logger.Info("node is serving", "id", node.Identity.NodeID, "address", config.Location.Address)
	return node, nil
}

// getDiskTraffic returns zeros while store is nil.
func (n *Node) getDiskTraffic(store *chunkstore.Store) (traffic compaction.DiskTraffic) {
	if store == nil {
		return traffic
	}
	for _, counters := range n.GetDeviceCounters()[1:] {
		traffic.ClientReadBytes += counters.Read[device.CauseRead]
		traffic.SealBytes += counters.Written[device.CauseSeal]
		traffic.CompactionBytes += counters.Written[device.CauseCompaction] + counters.Written[device.CauseCheckpoint]
		traffic.ForcedBytes += counters.Written[device.CausePressure] + counters.Written[device.CausePurge] + counters.Written[device.CauseRebalance]
	}
	traffic.AbandonedBytes = store.GetAbandonedBytes()
	for _, disk := range store.GetStatus().Disks {
		traffic.StoredBytes += disk.StoredBytes
	}
	return traffic
}

func (n *Node) openStorage(sources *chunkSources, membership *control.Membership) (err error) {
	config, id := &n.config, n.Identity.NodeID
	chunks := chunkstore.NewNodeClient(config.Transport, n.Identity.Incarnation)
	chunkstore.ServeRelay(config.Server, config.Transport)
	memory := admission.NewMemory(config.Scheduler, config.WorkMemorySize)
	n.Shards = shard.NewService(shard.Config{
		Scheduler: config.Scheduler, Logger: config.Logger, NodeID: id, Maps: n.Agent, Store: config.Store, Server: n.clientServer,
		Router:         router.New(config.Scheduler, config.Transport, n.Agent),
		Transport:      config.Transport,
		Clock:          n.Clock,
		Audit:          config.Audit,
		AuditLog:       n.prepareAuditLog(),
		Stripes:        stripe.New(stripe.Config{Scheduler: config.Scheduler, Logger: config.Logger, NodeID: id, Maps: n.Agent, Chunks: chunks, CacheSize: config.CacheSize - config.CacheSize/hotTileDivisor, Governor: config.governor, Memory: memory}),
		Governor:       config.governor,
		Memory:         memory,
		GetDiskTraffic: func() compaction.DiskTraffic { return n.getDiskTraffic(sources.store.Load()) },
		ExportMap:      n.exportMap, GetSecretDigest: n.getSecretDigest,
		Chunks: chunks, Splits: n.Agent, PayloadCacheSize: config.PayloadCacheSize, EntryCacheSize: config.EntryCacheSize,
		SplitTileCount: config.SplitTileCount, SplitLoad: config.SplitLoad, Objects: n.collector,
		HasCurrentCredentials: n.Agent.HasCurrentCredentials,
	})
	sources.scanner.Stop()
	if n.Chunks, err = chunkstore.Open(chunkstore.Config{
		Scheduler: config.Scheduler, Logger: config.Logger, ClusterID: n.Identity.ClusterID, NodeID: id,
		MetadataDisk: config.SSD, Disks: listDiskConfigs(config.CapacityDisks), MaxChunkSize: n.Agent.GetMap().Settings.ChunkSize, Server: config.Server,
		IsPacingDisabled: config.IsPacingDisabled, CheckErasable: n.setAside.checkErasable, IsClusterRedundant: n.setAside.isClusterRedundant, FormerNodeID: n.Identity.FormerNodeID, Generation: n.Agent.GetMap().Control.Recovery.Generation,
		IsBootstrapping: func() bool { return membership.GetIdentity().NeedsBootstrap },
		GetLevel:        func() clustermap.Level { return n.Agent.GetMap().Settings.GetLevel() },
		GetScrubPeriod:  func() time.Duration { return cmp.Or(n.Agent.GetMap().Settings.ScrubPeriod, config.ScrubPeriod) },
		FindOrphans:     n.Shards.FindOrphans, IsRevoked: n.Agent.IsRevoked, OnEpochChange: n.Agent.SendHeartbeat, OnFillChange: n.Agent.SendHeartbeat, OnFailure: config.OnFailure,
	}); err != nil {
		return fmt.Errorf("open the chunk store: %w", err)
	}
	sources.store.Store(n.Chunks)
	n.application = &application{agent: n.Agent, shards: n.Shards, leaders: map[clustermap.ShardID]leadership{}}
	if n.Host, err = replication.Open(replication.Config{
		Scheduler: config.Scheduler, Logger: config.Logger, NodeID: id, Incarnation: n.Identity.Incarnation,
		Disk: config.SSD, JournalCapacity: config.JournalCapacity, JournalExtentSize: config.JournalExtentSize, Store: config.Store,
		Server: config.Server, Transport: config.Transport, Application: n.application, Maps: n.Agent, OnFailure: config.OnFailure,
		TruncationLogSize: config.TruncationLogSize, SnapshotChunkSize: config.SnapshotChunkSize, ScrubInterval: config.ScrubPeriod,
		CanServe: n.canLead, RollbackMarkerStore: n.Chunks, StagingCode: config.StagingCode, Governor: config.governor,
	}); err != nil {
		return fmt.Errorf("open the replicas: %w", err)
	}
	return nil
}
