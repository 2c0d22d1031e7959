package shard

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/ratelimit"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/object"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/compaction"
	"stripeseal/internal/shard/feed"
	"stripeseal/internal/shard/jobs"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/ordering"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/shard/writehistory"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/transport/rpc"
)

const (
	// DefaultPayloadCacheSize is the default of Config.PayloadCacheSize.
	DefaultPayloadCacheSize = 256 << 20
	// scheduleInterval is how often leaders look for background work without being prompted.
	scheduleInterval = 500 * time.Millisecond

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
	// Audit and AuditLog may be nil.
	Audit    *audit.Recorder
	AuditLog AuditLog
	Objects  *object.Collector
	// HasCurrentCredentials is that of control.Agent.
	HasCurrentCredentials func() bool
	// PurgeFollowers is that of jobs.Purger.
	PurgeFollowers func(bucket string, prefixes []string) (pending []clustermap.NodeID, _ error)
	// GetDiskTraffic describes this node's capacity disks.
	GetDiskTraffic func() compaction.DiskTraffic
	// ExportMap returns the cluster map for a checkpoint.
	ExportMap func() jobs.MapExport
	// GetSecretDigest returns the SecretDigest that ExportMap would return now.
	GetSecretDigest func() uint64
	// Governor is nil if nothing is paced.
	Governor *admission.Governor
	Memory   *admission.Memory
	// PayloadCacheSize limits the staged payloads that leaders keep in memory, in bytes.
	PayloadCacheSize int64
	// EntryCacheSize is the memory for the index entries that leaders have recently read, in bytes.
	EntryCacheSize int64
	HistoryLimits  writehistory.Limits
	// SegmentCacheCount, unless 0, is that of each state.Machine.
	SegmentCacheCount int
	ChangeLogLimits   feed.LogLimits

	// Splits is nil if shards never split.
	Splits jobs.SplitRegistry
	// A shard splits above SplitTileCount tiles, or above SplitLoad: reads, plus five times writes,
	// per second.
	SplitTileCount int64
	SplitLoad      int64
	SlideIndex     jobs.SlideIndexOptions
}

// Service runs the data shards of one node. It implements replication.Application.
type Service struct {
	Config
	payloadCacheFreeBytes atomic.Int64
	entryTable            *tileindex.EntryTable
	bodyCache             tileindex.BodyCache
	shared                *leadership.Node
	feedSlots             feed.ReadSlots
	jobs                  *jobs.Node
	stagingWindow         *sched.Semaphore
	// expansionWindow has one unit for each of maxExpandingTileCount.
	expansionWindow *sched.Semaphore
	scanMemory      *sched.Semaphore
	// catalogScans has one unit for each of maxCatalogScanCount.
	catalogScans   *sched.Semaphore
	writes         activityMeter
	readRates      *ratelimit.Limiter
	removedUploads removedUploads
	emptied        emptiedDirectories
	mapChanged     sched.Signal
	indexShrunk    sched.Signal
	refusals       refusalMonitor
	ordering       *ordering.Node
	handlers       map[rpc.Method]shardHandler
	// relayedMemory limits the relayed calls, as the rpc.Server limits the direct ones.
	relayedMemory rpc.WorkMemory

	mutex    sync.RWMutex
	replicas map[clustermap.ShardID]*shardReplica
}

// NewService adds the shard methods to config.Server and starts scheduling background work.
func NewService(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Service{
		Config:     config,
		entryTable: tileindex.NewEntryTable(cmp.Or(config.EntryCacheSize, tileindex.DefaultEntryCacheSize)),
		jobs:       jobs.NewNode(config.Scheduler, config.Splits, config.SplitTileCount, config.SplitLoad),
		feedSlots:  feed.NewReadSlots(config.Scheduler),
		shared: &leadership.Node{
			Scheduler: config.Scheduler, Logger: config.Logger, Maps: config.Maps, Router: config.Router, Stripes: config.Stripes, Clock: config.Clock, Chunks: config.Chunks,
			Governor:         config.Governor,
			Transport:        config.Transport,
			Proposer:         sequencer.NewProposer(config.Scheduler),
			ReadMemory:       config.Memory.NewAccount(),
			SealMemory:       config.Memory.NewAccount(),
			BackgroundMemory: config.Memory.NewAccount(),
		},
		stagingWindow:   sched.NewSemaphore(config.Scheduler, stagingWindow),
		catalogScans:    sched.NewSemaphore(config.Scheduler, maxCatalogScanCount),
		scanMemory:      sched.NewSemaphore(config.Scheduler, scanMemorySize),
		expansionWindow: sched.NewSemaphore(config.Scheduler, maxExpandingTileCount),
		writes:          activityMeter{governor: config.Governor},
		indexShrunk:     config.Scheduler.NewSignal(),
		mapChanged:      config.Scheduler.NewSignal(),
		refusals:        refusalMonitor{logger: config.Logger},
		replicas:        map[clustermap.ShardID]*shardReplica{},
	}
	s.jobs.ExportMap, s.jobs.GetSecretDigest = config.ExportMap, config.GetSecretDigest
	s.jobs.SlideIndex = config.SlideIndex
	s.payloadCacheFreeBytes.Store(cmp.Or(config.PayloadCacheSize, DefaultPayloadCacheSize))
	s.readRates = ratelimit.New(ratelimit.Config{Scheduler: config.Scheduler, NodeID: config.NodeID, Maps: config.Maps, Server: config.Server, Transport: config.Transport})
	s.addHandlers()
	config.Scheduler.Go(s.runScheduler)
	config.Scheduler.Go(s.runUsageCounts)
	config.Scheduler.Go(s.runIndexReclaim)
	return s
}

// GetSpans implements replication.Application.
func (s *Service) GetSpans(shard clustermap.Shard) []kv.Span {
	return []kv.Span{codec.GetShardSpan(shard.ID)}
}

// NewStateMachine implements replication.Application.
func (s *Service) NewStateMachine(shard clustermap.Shard, replica replication.Replica) replication.StateMachine {
	hosted := &shardReplica{service: s, id: shard.ID, raft: replica, machine: state.NewMachine(s.Scheduler, s.Store, shard)}
	hosted.machine.Bodies.Cache = &s.bodyCache
	hosted.machine.SegmentCacheCount = cmp.Or(s.SegmentCacheCount, state.DefaultSegmentCacheCount)
	hosted.state = hosted.machine.GetView()
	hosted.state.GetHistory().SetLimits(s.HistoryLimits)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replicas[shard.ID] = hosted
	return hosted
}

func (s *Service) removeReplica(hosted *shardReplica) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.replicas[hosted.id] == hosted {
		delete(s.replicas, hosted.id)
	}
}

func (s *Service) findReplica(id clustermap.ShardID) *shardReplica {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.replicas[id]
}

// listLeaders returns the shards that this node leads, in ID order.
func (s *Service) listLeaders() []*leader {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var leaders []*leader
	for _, id := range slices.Sorted(maps.Keys(s.replicas)) {
		if current := s.replicas[id].leader.Load(); current != nil {
			leaders = append(leaders, current)
		}
	}
	return leaders
}

// listViews returns the state of each replica, in any order.
func (s *Service) listViews() (views []state.View) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, hosted := range s.replicas {
		views = append(views, hosted.state)
	}
	return views
}

// GetCheckpointQuota returns the node's part in the reservation of capacity for checkpoints.
func (s *Service) GetCheckpointQuota() *jobs.CheckpointQuota { return &s.jobs.CheckpointQuota }

// NotifyMapChanged has the leaders look for work that the new map causes. It never blocks.
func (s *Service) NotifyMapChanged() { s.mapChanged.Notify() }

func (s *Service) runScheduler() {
	startedAt := s.Scheduler.Now()
	if err := s.jobs.Budget.Load(s.Store); err != nil {
		s.Logger.Warn("loading the cluster's write budget failed, so it is reset", "error", err)
	}
	for {
		s.mapChanged.Wait(context.Background(), scheduleInterval)
		traffic := s.GetDiskTraffic()
		s.writes.sampleActivity(traffic.SealBytes+traffic.ClientReadBytes, s.Scheduler.Now())
		leaders := s.listLeaders()
		if clusterMap := s.Maps.GetMap(); clusterMap != nil {
			sample := jobs.BudgetSample{ClusterMap: clusterMap, Traffic: traffic, Replicas: s.listViews(), UpTime: s.Scheduler.Now() - startedAt}
			for _, current := range leaders {
				sample.Leaders = append(sample.Leaders, current.term.State)
			}
			s.jobs.Budget.Update(s.shared, s.Store, sample)
			racks := state.NewRacks(clusterMap.Nodes)
			for _, view := range sample.Replicas {
				view.GetSegments().SetRacks(racks)
			}
		}
		jobSets := make([]*jobs.Set, len(leaders))
		for index, current := range leaders {
			current.jobs.Schedule()
			jobSets[index] = current.jobs
		}
		if clusterMap := s.Maps.GetMap(); clusterMap != nil {
			s.jobs.CheckpointQuota.Update(clusterMap, s.shared.Stripes.GetGroups().GetUsableShare(), jobSets)
		}
		s.refusals.observeState(findRefusal(leaders), s.Scheduler.Now())
	}
}
