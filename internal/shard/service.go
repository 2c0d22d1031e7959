package shard

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clock"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/compaction"
	"stripeseal/internal/kv"
	"stripeseal/internal/ratelimit"
	"stripeseal/internal/replication"
	"stripeseal/internal/router"
	"stripeseal/internal/rpc"
	"stripeseal/internal/sched"
	"stripeseal/internal/stripe"
)

const (
	// DefaultPayloadCacheSize is the default of Config.PayloadCacheSize.
	DefaultPayloadCacheSize = 256 << 20
	// scheduleInterval is how often leaders look for background work without being prompted.
	scheduleInterval = 500 * time.Millisecond

	// These bound the memory of a node's requests and jobs, in bytes of tile content.
	readMemory       = 256 << 20
	sealMemory       = 256 << 20
	backgroundMemory = 128 << 20
	// stagingWindow bounds the payloads of clients that a node has proposed and not applied.
	stagingWindow = 8 << 20
)

// Config is the dependencies of a Service.
type Config struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	NodeID    clustermap.NodeID
	Maps      clustermap.Source
	Store     kv.Store
	Server    rpc.Server
	Transport rpc.Transport
	Router    *router.Router
	Stripes   stripe.Store
	Clock     *clock.Clock
	Chunks    chunkstore.Client
	// GetDiskTraffic describes this node's capacity disks.
	GetDiskTraffic func() compaction.DiskTraffic
	// IsPacingDisabled turns compaction.Pacer and deletePacer off. Space then returns sooner after an expiry wave, and
	// puts wait longer. It is for measuring that cost; see journal/compaction-policy.md.
	IsPacingDisabled bool
	// PayloadCacheSize limits the staged payloads that leaders keep in memory, in bytes.
	PayloadCacheSize int64
	// EntryCacheSize is the memory for the index entries that leaders have recently read, in bytes.
	EntryCacheSize int64

	// Splits is nil if shards never split.
	Splits SplitRegistry
	// A shard splits above SplitTileCount tiles, or above SplitLoad: reads, plus five times writes,
	// per second.
	SplitTileCount int64
	SplitLoad      int64
}

// Service runs the data shards of one node. It implements replication.Application.
type Service struct {
	Config
	payloadCacheFreeBytes atomic.Int64
	entryTable            *entryTable
	readMemory            *sched.Semaphore
	readRates             *ratelimit.Limiter
	sealMemory            *sched.Semaphore
	backgroundMemory      *sched.Semaphore
	stagingWindow         *sched.Semaphore
	// repairTurn guards repairPacer.
	repairTurn  *sched.Semaphore
	repairPacer repairPacer
	deletePacer deletePacer
	emptied     emptiedDirectories
	mapChanged  sched.Signal
	budget      nodeBudget
	jobFailures jobFailureLog
	refusals    refusalMonitor
	handlers    map[rpc.Method]shardHandler
	// isLoadStoppedAfterRestart is described at compaction.ClusterBudget.
	isLoadStoppedAfterRestart atomic.Bool

	mutex    sync.RWMutex
	machines map[clustermap.ShardID]*stateMachine
}

// NewService adds the shard methods to config.Server and starts scheduling background work.
func NewService(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.SplitTileCount, config.SplitLoad = cmp.Or(config.SplitTileCount, defaultSplitTileCount), cmp.Or(config.SplitLoad, defaultSplitLoad)
	s := &Service{
		Config:           config,
		entryTable:       newEntryTable(cmp.Or(config.EntryCacheSize, defaultEntryCacheSize)),
		readMemory:       sched.NewSemaphore(config.Scheduler, readMemory),
		sealMemory:       sched.NewSemaphore(config.Scheduler, sealMemory),
		backgroundMemory: sched.NewSemaphore(config.Scheduler, backgroundMemory),
		repairTurn:       sched.NewSemaphore(config.Scheduler, 1),
		stagingWindow:    sched.NewSemaphore(config.Scheduler, stagingWindow),
		mapChanged:       config.Scheduler.NewSignal(),
		jobFailures:      jobFailureLog{jobs: map[string]jobFailures{}},
		refusals:         refusalMonitor{logger: config.Logger},
		machines:         map[clustermap.ShardID]*stateMachine{},
	}
	s.payloadCacheFreeBytes.Store(cmp.Or(config.PayloadCacheSize, DefaultPayloadCacheSize))
	s.readRates = ratelimit.New(ratelimit.Config{Scheduler: config.Scheduler, NodeID: config.NodeID, Maps: config.Maps, Server: config.Server, Transport: config.Transport})
	s.addHandlers()
	config.Scheduler.Go(s.runScheduler)
	return s
}

// GetSpans implements replication.Application.
func (s *Service) GetSpans(shard clustermap.Shard) []kv.Span {
	return []kv.Span{getShardSpan(shard.ID)}
}

// NewStateMachine implements replication.Application.
func (s *Service) NewStateMachine(shard clustermap.Shard, replica replication.Replica) replication.StateMachine {
	machine := &stateMachine{service: s, id: shard.ID, initialKeys: shard.Range, replica: replica}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machines[shard.ID] = machine
	return machine
}

func (s *Service) removeStateMachine(machine *stateMachine) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.machines[machine.id] == machine {
		delete(s.machines, machine.id)
	}
}

func (s *Service) getStateMachine(id clustermap.ShardID) *stateMachine {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.machines[id]
}

// listLeaders returns the shards that this node leads, in ID order.
func (s *Service) listLeaders() []*leader {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var leaders []*leader
	for _, id := range slices.Sorted(maps.Keys(s.machines)) {
		if current := s.machines[id].leader.Load(); current != nil {
			leaders = append(leaders, current)
		}
	}
	return leaders
}

// NotifyMapChanged has the leaders look for work that the new map causes. It never blocks.
func (s *Service) NotifyMapChanged() { s.mapChanged.Notify() }

func (s *Service) runScheduler() {
	startedAt := s.Scheduler.Now()
	if err := s.loadClusterBudget(); err != nil {
		s.Logger.Warn("loading the cluster's write budget failed, so it starts anew", "error", err)
	}
	for {
		s.mapChanged.Wait(background, scheduleInterval)
		traffic := s.GetDiskTraffic()
		s.deletePacer.sampleWrites(traffic.SealBytes, s.Scheduler.Now())
		leaders := s.listLeaders()
		if clusterMap := s.Maps.GetMap(); clusterMap != nil {
			s.updateBudget(clusterMap, leaders, traffic)
			s.isLoadStoppedAfterRestart.Store(s.budget.cluster.IsLoadStoppedAfterRestart(s.measureIdleTime(), s.Scheduler.Now()-startedAt, clusterMap.Settings.ReclaimTime))
		}
		for _, current := range leaders {
			current.scheduleJobs()
		}
		s.refusals.observeState(findRefusal(leaders), s.Scheduler.Now())
	}
}
