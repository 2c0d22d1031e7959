package kv

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"stripeseal/internal/base/filelimit"
	"stripeseal/internal/storage/device"
)

// The defaults of PebbleOptions.
const (
	DefaultCacheSize    = 64 << 20
	DefaultMemTableSize = 64 << 20
)

// MaxMemTableSize bounds PebbleOptions.MemTableSize.
const MaxMemTableSize = 1 << 30

const (
	minMemTableSize = 256 << 10
	// chargedMemTableCount is the mutable memtable and the one that Pebble keeps for reuse.
	chargedMemTableCount = 2
	// Pebble stalls at the first value of each pair; IsOverloaded is true from the second.
	stallMemTableCount, overloadMemTableCount = 5, 3
	// Each Flush adds a sublevel, however little it writes, and one compaction of level 0 can take 10 s.
	stallSublevelCount, overloadSublevelCount = 120, 60
	filterBitsPerKey                          = 10
	// tableBytesPerFilterByte is a low estimate, for entries of about 40 bytes.
	tableBytesPerFilterByte = 32
)

// A compaction frees its input only when it ends, so on a small SSD all sizes shrink in proportion.
const (
	// fullScaleSSDSize is the size of the file system from which tables have their full size.
	fullScaleSSDSize = 8 << 30
	minTableSize     = 128 << 10
	// ssdSizePerCompaction is the size of the file system that permits one more concurrent compaction.
	ssdSizePerCompaction = 1 << 30
	// levelSpaceDivisor gives the largest share of the file system for a memtable, and for the level below level 0.
	levelSpaceDivisor = 64
	// compactedSublevelCount is the depth from which Pebble compacts level 0.
	compactedSublevelCount = 4
	// backlogSpaceDivisor gives the share for level 0 above which IsOverloaded is true.
	backlogSpaceDivisor = 16
)

// pebbleFormat is pinned, because Pebble raises the format of a store when it opens it, and an
// earlier release could then not read it. A later format needs a new feature level.
const pebbleFormat = pebble.FormatValueSeparation

// PebbleOptions is the argument of OpenPebble. Zero values mean the defaults.
type PebbleOptions struct {
	// CacheSize is the cache for data, index and filter blocks. Pebble charges memtables to the
	// same budget, so twice MemTableSize is added to it.
	CacheSize int64
	// MemTableSize is the limit to which the memtable grows from 256 KiB as it fills.
	MemTableSize int64
	// IsReadOnly opens whatever state the manifest describes, also an outdated one, and changes no table.
	IsReadOnly bool
	Logger     *slog.Logger
	// OnFailure is called once, on a goroutine of its own, when the store finds corruption
	// (ErrCorrupt) or its device fails. Later writes return the same error.
	OnFailure func(error)
}

func (o *PebbleOptions) applyDefaults() error {
	o.CacheSize = cmp.Or(o.CacheSize, DefaultCacheSize)
	o.MemTableSize = cmp.Or(o.MemTableSize, DefaultMemTableSize)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	if o.CacheSize < 0 {
		return fmt.Errorf("index cache size %d must not be negative", o.CacheSize)
	}
	if o.MemTableSize < minMemTableSize || o.MemTableSize > MaxMemTableSize {
		return fmt.Errorf("memtable size %d must be from %d to %d", o.MemTableSize, minMemTableSize, MaxMemTableSize)
	}
	return nil
}

// buildEngineOptions returns the settings that journal/decisions/pebble.md explains.
func (p *Pebble) buildEngineOptions() *pebble.Options {
	ssdSize := p.ssdSize
	comparer := *pebble.DefaultComparer
	comparer.FormatKey = func([]byte) fmt.Formatter { return redactedKey{} }
	options := &pebble.Options{
		FS:                          p.fileSystem,
		Comparer:                    &comparer,
		Logger:                      engineLogger{store: p},
		ReadOnly:                    p.options.IsReadOnly,
		DisableWAL:                  true,
		FormatMajorVersion:          pebbleFormat,
		Cache:                       p.cache,
		MemTableSize:                uint64(p.options.MemTableSize),
		MemTableStopWritesThreshold: stallMemTableCount,
		L0CompactionThreshold:       2 * compactedSublevelCount,
		L0StopWritesThreshold:       stallSublevelCount,
		LBaseMaxBytes:               min(128<<20, max(ssdSize/levelSpaceDivisor, minMemTableSize)),
		TargetFileSizes:             [...]int64{2 << 20, 16 << 20, 16 << 20, 32 << 20, 32 << 20, 32 << 20, 32 << 20},
		CompactionConcurrencyRange:  func() (int, int) { return 1, int(min(1+ssdSize/ssdSizePerCompaction, 4)) },
		MaxManifestFileSize:         1, // replaceManifests needs a rotation at any size
		MaxOpenFiles:                filelimit.IndexTables.LimitCount(4096),
		BytesPerSync:                1 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = p.classifyError(err) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				p.recordFailure(fmt.Errorf("%w: %s is damaged", ErrCorrupt, info.Path))
			},
			FlushBegin:    func(pebble.FlushInfo) { p.monitorSignal.Notify() },
			FlushEnd:      func(pebble.FlushInfo) { p.monitorSignal.Notify() },
			CompactionEnd: p.handleCompactionEnd,
		},
	}
	p.addIdentityHandlers(options.EventListener)
	for level, size := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(size, max(size*min(ssdSize, fullScaleSSDSize)/fullScaleSSDSize, minTableSize))
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.Experimental.CompactionScheduler = p.compactions
	options.Experimental.SpanPolicyFunc = p.findSpanPolicy
	// With random keys, this rewrites a third less than the default of 10.
	options.Experimental.LevelMultiplier = 4
	if ssdSize < ssdSizePerCompaction {
		// The upper levels then add a ninth to the index instead of a third.
		options.Experimental.LevelMultiplier = 10
	}
	// One more compaction runs for each 4 sublevels. With the default of 10, writes were refused before the third.
	options.Experimental.L0CompactionConcurrency = 4
	options.Experimental.FileCacheShards = 4
	// Reads must not cause compactions, which would make SSD writes depend on the read rate.
	options.Experimental.ReadSamplingMultiplier = -1
	// Scrub and Compact rely on each table having a file of its own.
	options.Experimental.EnableDeleteOnlyCompactionExcises = func() bool { return false }
	options.EnsureDefaults()
	return options
}

// redactedKey keeps tile keys out of Pebble's error messages.
type redactedKey struct{}

func (redactedKey) Format(state fmt.State, _ rune) { _, _ = state.Write([]byte("<key>")) }

type engineLogger struct{ store *Pebble }

func (engineLogger) Infof(string, ...any) {}

func (l engineLogger) Errorf(format string, arguments ...any) {
	l.store.options.Logger.Error("index error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. The goroutine is parked while the owner of the store shuts down.
func (l engineLogger) Fatalf(format string, arguments ...any) {
	l.store.isStalled.Store(true)
	failure := fmt.Errorf("index failed: "+format, arguments...)
	for _, argument := range arguments {
		if cause, isError := argument.(error); isError && device.IsIOError(cause) {
			failure = fmt.Errorf("index failed: %w", cause)
		}
	}
	l.store.recordFailure(failure)
	select {}
}
