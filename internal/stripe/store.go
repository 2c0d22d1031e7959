package stripe

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"

	"stripeseal/internal/chunkstore"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/sched"
	"stripeseal/internal/segment"
)

const (
	defaultCacheSize = 256 << 20
	// writeMemoryLimit bounds the stripes of concurrent writes.
	writeMemoryLimit = 256 << 20
	// These bound the inputs of concurrent decodes, for background work and for clients apart. All
	// inputs arrive at once, and replication's messages queue behind them (journal/separate-machines.md).
	backgroundDecodeLimit = 128 << 20
	clientDecodeLimit     = 8 << 20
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
}

type store struct {
	Config
	health    health
	cache     *cache
	readAhead *readAhead
	gatherer  missGatherer

	writeMemory            *sched.Semaphore
	fullNodeLock           *sched.Semaphore
	pacer                  pacer
	clientDecodeMemory     *sched.Semaphore
	backgroundDecodeMemory *sched.Semaphore
	// parityBuffers holds *[]byte.
	parityBuffers sync.Pool

	recoveryMutex sync.Mutex
	recoveries    map[recoveryKey]*recovery

	hitCount, missCount, hedgeCount, writeHedgeCount, decodeCount, mismatchCount atomic.Int64
}

// New returns a Store. It starts no task and preallocates no memory.
func New(config Config) Store {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &store{
		Config:                 config,
		health:                 health{scheduler: config.Scheduler, nodes: map[clustermap.NodeID]nodeHealth{}},
		cache:                  &cache{capacity: cmp.Or(config.CacheSize, defaultCacheSize)},
		readAhead:              newReadAhead(),
		gatherer:               missGatherer{groups: map[chunkstore.SegmentID]*missGroup{}},
		writeMemory:            sched.NewSemaphore(config.Scheduler, writeMemoryLimit),
		fullNodeLock:           sched.NewSemaphore(config.Scheduler, 1),
		clientDecodeMemory:     sched.NewSemaphore(config.Scheduler, clientDecodeLimit),
		backgroundDecodeMemory: sched.NewSemaphore(config.Scheduler, backgroundDecodeLimit),
		recoveries:             map[recoveryKey]*recovery{},
	}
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
