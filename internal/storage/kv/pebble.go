package kv

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

const (
	// Pebble takes a damaged manifest record for the end of the manifest, and opens an older state.
	// So each Flush stores its number under flushCountKey and then in the file NAME.flushed, as 8
	// little-endian bytes. A store whose number is below the file's has lost flushed batches.
	flushCountKey    = "\x00flush-count"
	flushCountSuffix = ".flushed"

	monitorInterval = 10 * time.Millisecond
	// maxBacklogWait bounds the wait of writes for a compaction of level 0 while none runs, or after a retry has failed too.
	maxBacklogWait = 4 * time.Second
)

// Pebble is the Store on a node's SSD. While the file system is full, Flush blocks and
// IsOverloaded is true.
type Pebble struct {
	options       PebbleOptions
	directory     *device.Directory
	name, path    string
	fileSystem    *device.IndexFS
	ssdSize       int64
	engineOptions *pebble.Options
	cache         *pebble.Cache
	database      *pebble.DB
	compactions   *compactionScheduler
	boundaries    tableBoundaries
	// loadedTableCount numbers the tables of all loaders.
	loadedTableCount atomic.Uint64

	// lifetime ends at the first failure, which is its cause, or at Close.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	failureOnce sync.Once
	isOpen      atomic.Bool
	isStalled   atomic.Bool

	// failedCompactionCount counts the failures since the last compaction that has succeeded.
	failedCompactionCount atomic.Int64

	monitorSignal       sched.Signal
	monitorDone         chan struct{}
	overloadMutex       sync.Mutex
	backlogSince        time.Duration
	isOverloaded        atomic.Bool
	sublevelCount       atomic.Int32
	tableSize           atomic.Int64
	useLastLevelFilters atomic.Bool

	flushMutex sync.Mutex
	// flushCount counts the flushes that have started, and completedFlush is the last that has succeeded.
	flushCount     atomic.Uint64
	completedFlush uint64

	identities fileIdentities

	manifestMutex sync.Mutex
	// These count the calls of replaceManifests. manifestMutex guards the second.
	manifestRequestCount       atomic.Uint64
	servedManifestRequestCount uint64
	// manualCompactions maps the context of each compactSpan in progress to its context.CancelCauseFunc.
	manualCompactions sync.Map

	snapshotMutex sync.Mutex
	snapshots     map[*pebbleSnapshot]struct{}

	retiredSnapshots retiredSnapshots
}

// OpenPebble opens or creates the store in the subdirectory name. It also owns the file name +
// ".flushed". Damage gives an error that matches ErrCorrupt.
func OpenPebble(directory *device.Directory, name string, options PebbleOptions) (*Pebble, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	fileSystem := directory.NewIndexFS()
	space, err := fileSystem.GetSpace()
	if err != nil {
		return nil, fmt.Errorf("query the file system of index %s: %w", name, err)
	}
	options.MemTableSize = min(options.MemTableSize, max(space.Total/levelSpaceDivisor, minMemTableSize))
	p := &Pebble{
		options: options, directory: directory, name: name, path: filepath.Join(directory.GetPath(), name),
		fileSystem: fileSystem, ssdSize: space.Total, monitorSignal: sched.Real{}.NewSignal(), monitorDone: make(chan struct{}),
		snapshots: map[*pebbleSnapshot]struct{}{},
	}
	p.lifetime, p.endLifetime = context.WithCancelCause(context.Background())
	p.compactions = newCompactionScheduler(&p.isOpen)
	p.cache = pebble.NewCache(options.CacheSize + chargedMemTableCount*options.MemTableSize)
	defer p.cache.Unref() // An open database has its own reference.
	p.engineOptions = p.buildEngineOptions()
	var openDone sched.Event
	defer openDone.Set()
	go p.logSpaceWait(&openDone)
	if err := p.runUntilFailure(p.openDatabase); err != nil {
		return nil, fmt.Errorf("open index %s: %w", p.path, err)
	}
	p.isOpen.Store(true)
	if options.IsReadOnly {
		close(p.monitorDone)
	} else {
		go p.runMonitor()
	}
	return p, nil
}

// logSpaceWait logs once if a write waits for space before openDone is set.
func (p *Pebble) logSpaceWait(openDone *sched.Event) {
	for !openDone.Wait(context.Background(), sched.Real{}, time.Second) {
		if p.fileSystem.IsOutOfSpace() {
			p.options.Logger.Error("the index cannot be opened while its file system is full; free space there", "path", p.path)
			return
		}
	}
}

func (p *Pebble) openDatabase() (err error) {
	if err := p.fileSystem.MkdirAll(p.path, 0o700); err != nil {
		return err
	}
	if p.engineOptions.Lock, err = pebble.LockDirectory(p.path, p.fileSystem); err != nil {
		return fmt.Errorf("directory is locked by another store: %w", err)
	}
	p.database, err = pebble.Open(p.path, p.engineOptions)
	if err != nil && !isNewerFormat(err) && p.removeOptionsFiles() {
		p.database, err = pebble.Open(p.path, p.engineOptions)
	}
	if err == nil && !p.options.IsReadOnly {
		if err = errors.Join(p.verifyFlushCount(), p.removeLoadedTables(), p.recordPaths()); err != nil {
			_ = p.database.Close()
		}
	}
	if err == nil {
		return nil
	}
	_ = p.engineOptions.Lock.Close()
	return classifyOpenError(err)
}

// classifyOpenError takes for damage whatever the device or a newer version does not explain, because Pebble does not mark all damage.
func classifyOpenError(err error) error {
	var pathError *fs.PathError
	var errno syscall.Errno
	switch {
	case (errors.As(err, &pathError) || errors.As(err, &errno)) && !errors.Is(err, fs.ErrNotExist), errors.Is(err, device.ErrNewerFormat):
		return err
	case isNewerFormat(err):
		return fmt.Errorf("%w: %w", device.ErrNewerFormat, err)
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

func isNewerFormat(err error) bool { return strings.Contains(err.Error(), "format major version") }

// removeOptionsFiles reports whether it has removed any. Pebble refuses to open with a damaged one,
// but takes nothing from it, and writes a new one.
func (p *Pebble) removeOptionsFiles() (isAnyRemoved bool) {
	names, _ := p.fileSystem.List(p.path) // after an error there is nothing to remove
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") && p.fileSystem.Remove(filepath.Join(p.path, name)) == nil {
			isAnyRemoved = true
		}
	}
	return isAnyRemoved
}

func (p *Pebble) verifyFlushCount() error {
	value, closer, err := p.database.Get([]byte(flushCountKey))
	if err == nil {
		p.flushCount.Store(decodeFlushCount(value))
		err = closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	content, err := p.directory.ReadFile(p.name + flushCountSuffix)
	// A lost count only detects less, and the next Flush replaces it.
	if errors.Is(err, device.ErrNewerFormat) {
		return err
	}
	if expected := decodeFlushCount(content); p.flushCount.Load() < expected {
		return fmt.Errorf("the store holds flush %d, but flush %d had completed", p.flushCount.Load(), expected)
	}
	return nil
}

func decodeFlushCount(encoded []byte) uint64 {
	var padded [8]byte
	copy(padded[:], encoded)
	return binary.LittleEndian.Uint64(padded[:])
}

// runUntilFailure returns early on a failure, after which Pebble may never complete operation.
func (p *Pebble) runUntilFailure(operation func() error) error {
	if p.lifetime.Err() != nil {
		return context.Cause(p.lifetime)
	}
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-p.lifetime.Done():
	}
	if !p.isOpen.Load() && !p.isStalled.Load() {
		// Open has to release its files first.
		if err := <-result; err != nil {
			return err
		}
		_ = errors.Join(p.database.Close(), p.engineOptions.Lock.Close())
	}
	return context.Cause(p.lifetime)
}

// classifyError marks corruption, and records every error but lack of space as a failure.
func (p *Pebble) classifyError(err error) error {
	if err == nil || errors.Is(err, device.ErrNoSpace) || errors.Is(err, context.Canceled) || errors.Is(err, pebble.ErrCancelledCompaction) {
		return err
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	p.recordFailure(err)
	return err
}

func (p *Pebble) recordFailure(err error) {
	p.failureOnce.Do(func() {
		p.endLifetime(err)
		if p.isOpen.Load() && p.options.OnFailure != nil {
			go p.options.OnFailure(err)
		}
	})
}

// GetTableSize implements Store.
func (p *Pebble) GetTableSize() int64 { return p.tableSize.Load() }

// runMonitor keeps Pebble's metrics off the write path. It polls only during a flush or an overload.
func (p *Pebble) runMonitor() {
	defer close(p.monitorDone)
	releaseCredit := func() {}
	for p.lifetime.Err() == nil {
		p.compactions.startWaiting()
		metrics := p.updateOverload()
		p.sublevelCount.Store(metrics.Levels[0].Sublevels)
		p.tableSize.Store(metrics.Total().TablesSize)
		// A filter that misses the cache costs far more than the block that it would save.
		filterSize := metrics.Total().TablesSize / tableBytesPerFilterByte
		p.useLastLevelFilters.Store(filterSize < p.options.CacheSize/2)
		// A further memtable, such as one that an iterator retains, would displace a small cache wholly.
		// Each lookup would then read a filter, and the slow iterator would retain yet more memtables.
		excessSize := max(int64(metrics.MemTable.Size+metrics.MemTable.ZombieSize)-chargedMemTableCount*p.options.MemTableSize, 0)
		releasePrevious := releaseCredit
		releaseCredit = extendCache(p.cache, excessSize)
		releasePrevious()
		timeout := sched.Forever
		if metrics.Flush.NumInProgress > 0 || metrics.MemTable.Count > 1 || excessSize > 0 || p.isOverloaded.Load() {
			timeout = monitorInterval
		}
		p.monitorSignal.Wait(p.lifetime, timeout)
	}
}

// updateOverload returns the metrics that it has used.
func (p *Pebble) updateOverload() *pebble.Metrics {
	p.overloadMutex.Lock()
	defer p.overloadMutex.Unlock()
	metrics := p.database.Metrics()
	// A compaction may need space for all of level 0, so writes wait for it, unless it does not come or fit.
	now, level := sched.Real{}.Now(), &metrics.Levels[0]
	if level.TablesSize <= p.ssdSize/backlogSpaceDivisor || level.Sublevels < compactedSublevelCount {
		p.backlogSince = 0
	} else if p.backlogSince == 0 || metrics.Compact.NumInProgress > 0 && p.failedCompactionCount.Load() <= 1 {
		p.backlogSince = now
	}
	isBacklogTooLarge := p.backlogSince != 0 && now-p.backlogSince < maxBacklogWait
	p.isOverloaded.Store(isBacklogTooLarge || metrics.MemTable.Size >= overloadMemTableCount*uint64(p.options.MemTableSize) ||
		metrics.Levels[0].Sublevels >= overloadSublevelCount)
	return metrics
}

// IsOverloaded implements Store.
func (p *Pebble) IsOverloaded() bool { return p.isOverloaded.Load() || p.fileSystem.IsOutOfSpace() }

// Flush implements Store. The calls that wait for one flush share the next.
func (p *Pebble) Flush() error {
	earlierCount := p.flushCount.Load()
	p.flushMutex.Lock()
	defer p.flushMutex.Unlock()
	if p.completedFlush > earlierCount {
		return nil
	}
	number := p.flushCount.Add(1)
	if err := p.flushMemTables(binary.LittleEndian.AppendUint64(nil, number)); err != nil {
		return err
	}
	p.completedFlush = number
	return nil
}

func (p *Pebble) flushMemTables(count []byte) error {
	return p.runUntilFailure(func() error {
		err := p.database.Set([]byte(flushCountKey), count, pebble.NoSync)
		if err == nil {
			err = p.database.Flush()
			p.updateOverload()
		}
		if err == nil {
			// An old count is valid; it only detects less.
			if err = p.directory.WriteFile(p.name+flushCountSuffix, count); errors.Is(err, device.ErrNoSpace) {
				return nil
			}
		}
		return p.classifyError(err)
	})
}

// Close releases the store's files without a flush. No other call may be in progress, and all
// iterators and snapshots must be closed.
func (p *Pebble) Close() error {
	p.failureOnce.Do(func() { p.endLifetime(pebble.ErrClosed) })
	p.fileSystem.AbortWaits()
	if p.isStalled.Load() {
		return context.Cause(p.lifetime)
	}
	<-p.monitorDone
	p.retiredSnapshots.closeAll()
	return errors.Join(p.database.Close(), p.engineOptions.Lock.Close())
}
