package kv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"stripeseal/internal/storage/device"
)

const (
	tableSuffix         = ".sst"
	removalPollInterval = 10 * time.Millisecond
)

// Compact implements Store. It waits for the snapshots and iterators that were open at the call,
// because they keep old values. It returns device.ErrNoSpace if the output does not fit.
func (p *Pebble) Compact(span Span, pattern *KeyPattern) error {
	if bytes.Compare(span.Start, span.End) >= 0 {
		return nil
	}
	p.waitForSnapshots()
	return p.runUntilFailure(func() error {
		spans, err := p.narrowSpan(span, pattern)
		if err == nil {
			err = p.rewriteSpans(spans...)
		}
		if err == nil {
			err = p.replaceManifests()
		}
		return p.classifyError(err)
	})
}

func (p *Pebble) rewriteSpans(spans ...Span) error {
	// Pebble moves a table down unchanged, tombstones included, unless another overlaps it. A range
	// key deletion in a later table overlaps all tables of span and has no effect on their keys.
	if err := p.database.Flush(); err != nil {
		return err
	}
	for _, span := range spans {
		if err := p.database.RangeKeyDelete(span.Start, span.End, pebble.NoSync); err != nil {
			return err
		}
		if err := p.compactSpan(span); err != nil {
			return err
		}
	}
	return p.waitForTableRemoval()
}

// compactSpan fails as soon as any compaction lacks space, because Pebble repeats an automatic
// compaction permanently, and ahead of the manual ones. The manual compaction then stays in Pebble's queue.
func (p *Pebble) compactSpan(span Span) error {
	ctx, cancel := context.WithCancelCause(p.lifetime)
	defer cancel(nil)
	p.manualCompactions.Store(ctx, cancel)
	defer p.manualCompactions.Delete(ctx)
	result := make(chan error, 1)
	go func() { result <- p.compactions.runManualCompaction(p.database, span) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *Pebble) handleCompactionEnd(info pebble.CompactionInfo) {
	p.fileSystem.RecordCompactionEnd()
	if info.Err == nil {
		p.failedCompactionCount.Store(0)
	} else {
		p.failedCompactionCount.Add(1)
	}
	p.monitorSignal.Notify()
	if errors.Is(info.Err, device.ErrNoSpace) {
		for _, cancel := range p.manualCompactions.Range {
			cancel.(context.CancelCauseFunc)(info.Err)
		}
	}
}

// waitForTableRemoval returns once each table file that exists now is live or removed.
func (p *Pebble) waitForTableRemoval() error {
	names, err := p.fileSystem.List(p.path)
	for err == nil && p.lifetime.Err() == nil {
		var liveNames []string
		liveNames, err = p.listLiveTables()
		slices.Sort(liveNames)
		names = slices.DeleteFunc(names, func(name string) bool {
			if _, isLive := slices.BinarySearch(liveNames, name); isLive || filepath.Ext(name) != tableSuffix {
				return true
			}
			_, err := p.fileSystem.Stat(filepath.Join(p.path, name))
			return errors.Is(err, fs.ErrNotExist)
		})
		if len(names) == 0 {
			return err
		}
		time.Sleep(removalPollInterval)
	}
	return errors.Join(err, p.lifetime.Err())
}

func (p *Pebble) listLiveTables() ([]string, error) {
	levels, err := p.database.SSTables()
	var names []string
	for _, table := range slices.Concat(levels...) {
		names = append(names, table.BackingSSTNum.String()+tableSuffix)
	}
	return names, err
}

// Scrub verifies the checksum of every block of every table, reading at most bytesPerSecond. Damage
// gives ErrCorrupt, and is reported to OnFailure too.
func (p *Pebble) Scrub(ctx context.Context, bytesPerSecond int64) error {
	if bytesPerSecond <= 0 {
		return fmt.Errorf("scrub rate %d bytes per second must be positive", bytesPerSecond)
	}
	names, err := p.listLiveTables()
	pacer := &scrubPacer{ctx: ctx, start: time.Now(), bytesPerSecond: bytesPerSecond}
	for index := 0; index < len(names) && err == nil; index++ {
		err = p.scrubTable(names[index], pacer)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return p.classifyError(err)
}

func (p *Pebble) scrubTable(name string, pacer *scrubPacer) error {
	file, err := p.fileSystem.Open(filepath.Join(p.path, name))
	if errors.Is(err, fs.ErrNotExist) {
		if liveNames, listErr := p.listLiveTables(); !slices.Contains(liveNames, name) {
			return listErr
		}
	}
	if err != nil {
		return err
	}
	reader, err := p.openTable(pacer.ctx, pacedFile{File: file, pacer: pacer})
	if err != nil {
		return err
	}
	defer reader.Close()
	return reader.ValidateBlockChecksums()
}

// openTable takes over file.
func (p *Pebble) openTable(ctx context.Context, file sstable.ReadableFile) (*sstable.Reader, error) {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, p.engineOptions.MakeReaderOptions())
	if err != nil {
		_ = readable.Close()
	}
	return reader, err
}

type scrubPacer struct {
	ctx            context.Context
	start          time.Time
	bytesPerSecond int64
	readSize       int64
}

type pacedFile struct {
	vfs.File
	pacer *scrubPacer
}

// ReadAt sleeps only once it is 50 ms ahead, to limit the wakeups.
func (f pacedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	pacer := f.pacer
	pacer.readSize += int64(len(buffer))
	dueTime := pacer.start.Add(time.Duration(float64(pacer.readSize) / float64(pacer.bytesPerSecond) * float64(time.Second)))
	if delay := time.Until(dueTime); delay > 50*time.Millisecond {
		select {
		case <-time.After(delay):
		case <-pacer.ctx.Done():
		}
	}
	if err := pacer.ctx.Err(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}
