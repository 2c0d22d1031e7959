package kv

import (
	"errors"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// See journal/decisions/snapshots.md.
const (
	// maxLoadBatchSize is the first bytes of a load, which go to the memtable. A small load thus creates no table.
	maxLoadBatchSize = 2 << 20
	// ingestSize is the bytes of tables that are ingested together. Each ingestion delays all commits by a
	// write of the manifest.
	ingestSize = 32 << 20
	// loadedTablePrefix starts the name of a table that is not ingested yet.
	loadedTablePrefix = "loading-"
	// A load ends with a flush, so it waits at maxLoadSublevelCount, long before clients are refused.
	maxLoadSublevelCount = overloadSublevelCount / 3
	lastLevel            = 6
)

// NewLoader implements Store. It writes each entry once, into a table of the lowest level that has space.
func (p *Pebble) NewLoader() Loader { return &pebbleLoader{store: p, batch: p.NewBatch()} }

type pebbleLoader struct {
	store *Pebble
	// batch is nil once it has taken maxLoadBatchSize bytes.
	batch     Batch
	batchSize int
	// writer is nil between two tables. paths is the tables that are not ingested, including that of writer.
	writer     *sstable.Writer
	paths      []string
	closedSize uint64
}

func (l *pebbleLoader) Add(key, value []byte) error {
	if l.batch != nil {
		return l.addToBatch(key, value)
	}
	if l.writer == nil {
		path := filepath.Join(l.store.path, loadedTablePrefix+strconv.FormatUint(l.store.loadedTableCount.Add(1), 10))
		writer, err := l.store.createTable(path, lastLevel)
		if err != nil {
			return l.store.classifyError(err)
		}
		l.writer, l.paths = writer, append(l.paths, path)
	}
	if err := l.writer.Set(key, value); err != nil {
		return l.store.classifyError(err)
	}
	if l.writer.Raw().EstimatedSize() >= ingestSize {
		return l.EndTable()
	}
	return nil
}

func (l *pebbleLoader) addToBatch(key, value []byte) error {
	l.batch.Set(key, value)
	l.batchSize += len(key) + len(value)
	if l.batchSize < maxLoadBatchSize {
		return nil
	}
	if err := l.Commit(); err != nil {
		return err
	}
	// An ingested table is durable at once, and must not survive a crash without the earlier batches.
	return l.store.Flush()
}

func (l *pebbleLoader) EndTable() error {
	if err := l.closeTable(); err != nil || l.closedSize < ingestSize {
		return err
	}
	return l.ingestTables()
}

func (l *pebbleLoader) Commit() error {
	for l.store.sublevelCount.Load() >= maxLoadSublevelCount && l.store.lifetime.Err() == nil {
		time.Sleep(monitorInterval)
	}
	if batch := l.batch; batch != nil {
		l.batch = nil
		return batch.Commit()
	}
	if err := l.closeTable(); err != nil || len(l.paths) == 0 {
		return err
	}
	return l.ingestTables()
}

func (l *pebbleLoader) Abort() error {
	err := l.closeTable()
	for _, path := range l.paths {
		err = errors.Join(err, l.store.fileSystem.Remove(path))
	}
	l.paths = nil
	return l.store.classifyError(err)
}

func (l *pebbleLoader) closeTable() error {
	writer := l.writer
	if writer == nil {
		return nil
	}
	l.writer = nil
	l.closedSize += writer.Raw().EstimatedSize()
	return l.store.classifyError(writer.Close())
}

func (l *pebbleLoader) ingestTables() error {
	p, paths := l.store, l.paths
	l.paths, l.closedSize = nil, 0
	defer p.monitorSignal.Notify()
	return p.runUntilFailure(func() error { return p.classifyError(p.database.Ingest(p.lifetime, paths)) })
}

// createTable returns the writer of a table for ingestion, with the settings of level.
func (p *Pebble) createTable(path string, level int) (*sstable.Writer, error) {
	file, err := p.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: p.engineOptions.BytesPerSync})
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), p.engineOptions.MakeWriterOptions(level, p.database.TableFormat())), nil
}

// removeLoadedTables removes the tables that a crash has left before their ingestion.
func (p *Pebble) removeLoadedTables() error {
	names, err := p.fileSystem.List(p.path)
	for _, name := range names {
		if strings.HasPrefix(name, loadedTablePrefix) {
			err = errors.Join(err, p.fileSystem.Remove(filepath.Join(p.path, name)))
		}
	}
	return err
}
