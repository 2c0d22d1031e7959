package stripe

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/segment"
)

const (
	defaultCacheSize = 256 << 20
	// These bound the inputs of concurrent decodes, for each priority apart. All
	// inputs arrive at once, and replication's messages queue behind them (journal/measurements/separate-machines.md).
	// One flow gets three quarters of a limit.
	backgroundDecodeLimit = 170 << 20
	clientDecodeLimit     = 11 << 20
)

// Config holds the dependencies of a Store.
type Config struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	NodeID    clustermap.NodeID
	Maps      clustermap.Source
	Chunks    chunkstore.Client
	// CacheSize is the limit of the read cache in bytes. The default is 256 MiB.
	CacheSize int64
	// Governor is nil if nothing is paced.
	Governor *admission.Governor
	// Avoidance limits the decodes around live nodes. The default is a budget of the Store's own.
	Avoidance *admission.AvoidanceBudget
	// Memory is the pool for the stripes of concurrent writes. The default is one of the least size.
	Memory *admission.Memory
}

type store struct {
	Config
	health    health
	latencies readLatencies
	cache     *cache
	readAhead *readAhead
	gatherer  missGatherer
	shapes    shapeTracker

	writeMemory  *admission.Account
	fullNodeLock *sched.Semaphore
	pacer        pacer
	groups       atomic.Pointer[cachedGroups]
	// missMemory and decodeMemory are indexed by chunkstore.Priority.
	missMemory   [chunkstore.PriorityBackground]*sched.FairSemaphore
	decodeMemory [chunkstore.PriorityBackground + 1]*sched.FairSemaphore
	// parityBuffers holds *[]byte.
	parityBuffers sync.Pool

	recoveryMutex sync.Mutex
	recoveries    map[recoveryKey]*recovery

	hitCount, missCount, hedgeCount, writeHedgeCount, decodeCount, mismatchCount atomic.Int64
	// creditedTileCount is the part of hitCount and missCount that has earned credit.
	creditedTileCount atomic.Int64
}

// New returns a Store. It starts no task and preallocates no memory.
func New(config Config) Store {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Avoidance = cmp.Or(config.Avoidance, &admission.AvoidanceBudget{})
	s := &store{
		Config:       config,
		health:       health{scheduler: config.Scheduler, nodes: map[clustermap.NodeID]nodeHealth{}},
		cache:        &cache{capacity: cmp.Or(config.CacheSize, defaultCacheSize)},
		readAhead:    newReadAhead(),
		gatherer:     missGatherer{groups: map[missGroupKey]*missGroup{}},
		writeMemory:  cmp.Or(config.Memory, admission.NewMemory(config.Scheduler, 0)).NewAccount(),
		pacer:        pacer{governor: config.Governor},
		fullNodeLock: sched.NewSemaphore(config.Scheduler, 1),
		recoveries:   map[recoveryKey]*recovery{},
	}
	for priority := range chunkstore.PriorityBackground {
		s.missMemory[priority] = sched.NewFairSemaphore(config.Scheduler, missMemoryLimit)
		s.decodeMemory[priority] = sched.NewFairSemaphore(config.Scheduler, clientDecodeLimit)
	}
	s.decodeMemory[chunkstore.PriorityBackground] = sched.NewFairSemaphore(config.Scheduler, backgroundDecodeLimit)
	return s
}

// getMap returns the cached map, or an empty one before the first has arrived.
func (s *store) getMap() *clustermap.Map {
	if clusterMap := s.Maps.GetMap(); clusterMap != nil {
		return clusterMap
	}
	return &clustermap.Map{}
}

func (s *store) Evict(layout *segment.Layout) { s.cache.removeSegment(layout.ID) }

func (s *store) GetStats() Stats {
	return Stats{
		HitCount:        s.hitCount.Load(),
		MissCount:       s.missCount.Load(),
		CacheBytes:      s.cache.getSize(),
		ReadAheadBytes:  s.readAhead.totalBytes.Load(),
		HedgeCount:      s.hedgeCount.Load(),
		WriteHedgeCount: s.writeHedgeCount.Load(),
		DecodeCount:     s.decodeCount.Load(),
		MismatchCount:   s.mismatchCount.Load(),
	}
}
