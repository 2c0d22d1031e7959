// Package node assembles one node. Start wires the components on any scheduler, disks and
// network, including those of the simulation. Run is the process that a machine runs.
package node

import (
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
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/object"
	"stripeseal/internal/shard"
	"stripeseal/internal/shard/feed"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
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
	// DecodeBudget, unless nil, replaces the node's AvoidanceBudget for chunk reads. Simulations set an exhausted one.
	DecodeBudget *admission.AvoidanceBudget
	// These are described at shard.Config.
	PayloadCacheSize, EntryCacheSize, SplitTileCount, SplitLoad int64
	ChangeLogLimits                                             feed.LogLimits
	HistoryLimits                                               writehistory.Limits
	MinTableCopyDiskSize                                        int64
	SegmentCacheCount                                           int
	SlideIndex                                                  jobs.SlideIndexOptions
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
	// MeasureLoad, if not nil, returns the load of the process since its last call. See health.Measurements.
	MeasureLoad func() (coreCount, bytesPerSecond float64)
	// countGatewayRequests is nil without a gateway.
	countGatewayRequests func() int64
	// MeasureMachine, if not nil, does so for the machine, on which the process has used coreCount.
	MeasureMachine func(coreCount float64) (busyShare, stolenShare float64)
	// Audit is nil if the node keeps no audit log.
	Audit *audit.Recorder
	// OnJoined, if not nil, receives the node's map source before the node serves.
	OnJoined func(maps clustermap.Source)
	// OnFailure must end the process. If RequiresSetAside(err), the next start needs an empty SSD and
	// an empty Store, with these in SetAsideStates. The same holds for an error of Start.
	OnFailure func(err error)

	// governor, if not nil, is the one that Store already has.
	governor *admission.Governor
	// avoidance is set by Start.
	avoidance *admission.AvoidanceBudget
	// drives, if not nil, has the drives of earlier starts.
	drives *driveList
	// getSSDSpace, checkSSDPaths, listCertificates and extendReport are nil in the simulation.
	checkSSDPaths    func() error
	getSSDSpace      func() (device.Space, error)
	listCertificates func() []status.Certificate
	extendReport     func(*status.NodeReport)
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
	// ssdFileReplacement is nil, or an error that matches device.ErrFileReplaced.
	ssdFileReplacement atomic.Pointer[error]
	// lastConfirmationID is that of the last heartbeat.
	lastConfirmationID atomic.Uint64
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
	config.avoidance = &admission.AvoidanceBudget{}
	config.drives.setCapacityDisks(config.CapacityDisks)
	clientServer := &rpc.DeferredServer{}
	sources := serveChunkSources(&config)
	recovery.ServeSetAsideMaps(config.Server, config.Logger, config.SetAsideStates)
	clockServer := clock.Serve(config.Server, config.Scheduler)
	node := &Node{config: config, mapChanged: config.Scheduler.NewSignal(), clientServer: clientServer}
	membership, err := node.joinCluster(sources)
	if err != nil {
		return nil, err
	}
	node.Clock = clock.Start(clock.Config{
		Scheduler: config.Scheduler, Transport: config.Transport, NodeID: node.Identity.NodeID, Maps: node.Agent, Server: clockServer,
	})
	node.Agent.SetClock(node.Clock)
	node.startProber()
	node.Client = client.NewEmbedded(config.Scheduler, config.Transport, node.Agent, node.Clock, config.governor, config.CacheSize/hotTileDivisor)
	node.collector = object.NewCollector(config.Scheduler, node.Agent, client.NewObjectStore(node.Client))
	node.setAside = newSetAsideCollector(&node.config)
	node.createShardService(sources)
	if err := node.openChunkStore(sources, membership); err != nil {
		return nil, err
	}
	if err := node.openReplicas(); err != nil {
		return nil, err
	}
	if err := node.watchSSD(); err != nil {
		return nil, err
	}
	if err := membership.FinishBootstrap(node.Host.Bootstrap); err != nil {
		return nil, err
	}
	node.serveRecovery()
	if err := node.Agent.ConfirmMap(); err != nil {
		return nil, err
	}
	node.startAudit()
	status.UsageSource{
		Scheduler: config.Scheduler, Transport: config.Transport, Maps: node.Agent, AuthorizeAdmin: node.Agent.AuthorizeWithLease, AddUsage: node.Shards.AddUsage,
		Audit: config.Audit,
	}.Serve(clientServer)
	if config.OnJoined != nil {
		config.OnJoined(node.Agent)
	}
	clientServer.Register(config.Server)
	node.counters = startCounterWriter(&node.config)
	rpc.HandleJSONFrom(config.Server, rpc.MethodGetReport, control.AuditDenials(config.Audit, audit.ActionReadStatus, node.handleGetReport))
	rpc.HandleJSONFrom(config.Server, rpc.MethodEstimateRebalance, control.AuditDenials(config.Audit, audit.ActionReadStatus, node.handleEstimateRebalance))
	rpc.HandleJSON(config.Server, rpc.MethodGetQuotaUsage, node.handleGetQuotaUsage)
	node.Agent.Start(node)
	config.Scheduler.Go(node.runQuotaChecks)
	config.Scheduler.Go(node.runLifecycle)
	config.Scheduler.Go(node.runUndeleteStarts)
	config.Scheduler.Go(node.runSweeper)
	config.Scheduler.Go(node.collector.Run)
	config.Scheduler.Go(node.runMapWatcher)
	config.Scheduler.Go(node.setAside.run)
	config.Logger.Info("node is serving", "id", node.Identity.NodeID, "address", config.Location.Address)
	return node, nil
}
