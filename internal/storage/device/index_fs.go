package device

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// appendSize is the unit of writes to a table. Whole, aligned pieces dirty each page once, so
	// that the kernel's count matches ours.
	appendSize         = 256 << 10
	spaceRetryInterval = 100 * time.Millisecond
	compactionBackoff  = 3 * time.Second
	compactionCategory = vfs.DiskWriteCategory("pebble-compaction")
	// A compaction leaves an eighth of the file system free, up to maxCompactionReserveSize. It may always
	// use three quarters of the free space, or nothing would shrink the index of a fuller file system.
	compactionReserveDivisor = 8
	freeSpaceReserveDivisor  = 4
	maxCompactionReserveSize = 64 << 20
)

// IndexFS is Pebble's file system on a Directory. Its I/O is counted as CauseIndex, and shares
// the Directory's throttle, volatility and faults. Writes use the page cache, because new tables
// are read at once.
//
// Pebble cannot survive a failed manifest write, so writes wait while the file system is full.
// Only a compaction gets ErrNoSpace, because it must give up its partial output.
type IndexFS struct {
	vfs.FS
	directory *Directory
	getSpace  func() (Space, error)

	waiterCount   atomic.Int32
	backoffExpiry atomic.Int64
	isAborted     atomic.Bool
	// peakFreeSize is the most free space that a compaction has seen since RecordCompactionEnd.
	peakFreeSize atomic.Int64
}

// NewIndexFS returns a file system for paths below GetPath.
func (d *Directory) NewIndexFS() *IndexFS {
	return &IndexFS{FS: vfs.Default, directory: d, getSpace: d.getSpace}
}

// GetSpace returns the size and the free space of the file system.
func (s *IndexFS) GetSpace() (Space, error) { return s.getSpace() }

// IsOutOfSpace reports that a write is waiting for space.
func (s *IndexFS) IsOutOfSpace() bool { return s.waiterCount.Load() > 0 }

// RecordCompactionEnd bases the limit of the next compaction on the space that is free then.
func (s *IndexFS) RecordCompactionEnd() { s.peakFreeSize.Store(0) }

// AbortWaits makes writes fail with ErrNoSpace instead of waiting.
func (s *IndexFS) AbortWaits() { s.isAborted.Store(true) }

func (s *IndexFS) admit(io request, perform func() error) error {
	io.cause = CauseIndex
	if err := s.directory.admit(s.directory.scheduler, io, perform); err != nil {
		return &fs.PathError{Op: "access", Path: io.name, Err: markNoSpace(err)}
	}
	return nil
}

// admitWithRetry repeats perform until the file system has space for it.
func (s *IndexFS) admitWithRetry(category vfs.DiskWriteCategory, io request, perform func() error) error {
	err := s.admit(io, perform)
	if !errors.Is(err, ErrNoSpace) {
		return err
	}
	if category == compactionCategory {
		// Pebble removes the input of the previous compaction in the background.
		time.Sleep(spaceRetryInterval)
		if err = s.admit(io, perform); errors.Is(err, ErrNoSpace) {
			s.backoffExpiry.Store(int64(s.directory.scheduler.Now() + compactionBackoff))
		}
		return err
	}
	s.waiterCount.Add(1)
	defer s.waiterCount.Add(-1)
	for errors.Is(err, ErrNoSpace) && !s.isAborted.Load() {
		time.Sleep(spaceRetryInterval)
		err = s.admit(io, perform)
	}
	return err
}

// checkCompactionSpace keeps a compaction from taking the space of the journal, flushes and the manifest.
func (s *IndexFS) checkCompactionSpace(size int64) error {
	space, err := s.getSpace()
	peakFreeSize := max(s.peakFreeSize.Load(), space.Free)
	s.peakFreeSize.Store(peakFreeSize)
	if err == nil && space.Free-size < min(space.Total/compactionReserveDivisor, maxCompactionReserveSize, peakFreeSize/freeSpaceReserveDivisor) {
		return ErrNoSpace
	}
	return err
}

// Create implements vfs.FS.
func (s *IndexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		time.Sleep(time.Duration(s.backoffExpiry.Load()) - s.directory.scheduler.Now())
	}
	file := &indexWriter{fileSystem: s, name: name, category: category}
	err := s.admitWithRetry(category, request{operation: OperationCreate, name: name}, func() (err error) {
		file.File, err = s.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Rename implements vfs.FS.
func (s *IndexFS) Rename(oldName, newName string) error {
	return s.admitWithRetry(vfs.WriteCategoryUnspecified, request{operation: OperationCreate, name: newName}, func() error {
		return s.FS.Rename(oldName, newName)
	})
}

// Open implements vfs.FS.
func (s *IndexFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	reader := &indexReader{File: file, fileSystem: s, name: name}
	if slices.Contains(options, vfs.SequentialReadsOption) {
		return newReadaheadFile(reader), nil
	}
	return reader, nil
}

// MkdirAll implements vfs.FS.
func (s *IndexFS) MkdirAll(path string, _ os.FileMode) error { return makeDirectory(path) }

type indexReader struct {
	vfs.File
	fileSystem *IndexFS
	name       string
	position   int64
}

func (r *indexReader) ReadAt(buffer []byte, offset int64) (length int, err error) {
	read := request{operation: OperationRead, name: r.name, offset: offset, length: int64(len(buffer))}
	if failure := r.fileSystem.admit(read, func() error {
		if length, err = r.File.ReadAt(buffer, offset); errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}); failure != nil {
		return length, failure
	}
	return length, err
}

func (r *indexReader) Read(buffer []byte) (int, error) {
	length, err := r.ReadAt(buffer, r.position)
	r.position += int64(length)
	if length > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return length, err
}

var appendBuffers = sync.Pool{New: func() any { return new([appendSize]byte) }}

// indexWriter is an append-only file.
type indexWriter struct {
	vfs.File
	fileSystem *IndexFS
	name       string
	category   vfs.DiskWriteCategory
	// pending follows the first writtenSize bytes, which the kernel has.
	pending     []byte
	writtenSize int64
	buffer      *[appendSize]byte
}

func (w *indexWriter) Write(content []byte) (int, error) {
	if w.buffer == nil {
		w.buffer = appendBuffers.Get().(*[appendSize]byte)
		w.pending = w.buffer[:0]
	}
	if w.fileSystem.directory.files.isVolatile {
		w.pending = append(w.pending, content...)
		return len(content), nil
	}
	for rest := content; len(rest) > 0; {
		length := min(len(rest), appendSize-len(w.pending))
		w.pending, rest = append(w.pending, rest[:length]...), rest[length:]
		if len(w.pending) == appendSize {
			if err := w.writePending(); err != nil {
				return 0, err
			}
		}
	}
	return len(content), nil
}

func (w *indexWriter) writePending() error {
	for len(w.pending) > 0 {
		piece := w.pending[:min(len(w.pending), appendSize)]
		write := request{operation: OperationWrite, name: w.name, offset: w.writtenSize, length: int64(len(piece))}
		if err := w.fileSystem.admitWithRetry(w.category, write, func() error {
			if w.category == compactionCategory {
				if err := w.fileSystem.checkCompactionSpace(write.length); err != nil {
					return err
				}
			}
			_, err := w.WriteAt(piece, w.writtenSize)
			return err
		}); err != nil {
			return err
		}
		w.pending, w.writtenSize = w.pending[len(piece):], w.writtenSize+int64(len(piece))
	}
	if w.buffer != nil {
		w.pending = w.buffer[:0]
	}
	return nil
}

// SyncTo starts the write-back of what the kernel has.
func (w *indexWriter) SyncTo(length int64) (bool, error) {
	if length = min(length, w.writtenSize); length == 0 {
		return false, nil
	}
	_, err := w.File.SyncTo(length)
	return false, err
}

// Sync never reports ErrNoSpace and is never repeated: after any error the kernel may have dropped the pages.
func (w *indexWriter) Sync() error {
	if err := w.writePending(); err != nil {
		return err
	}
	err := w.fileSystem.admit(request{operation: OperationSync, name: w.name}, w.File.SyncData)
	if errors.Is(err, ErrNoSpace) && w.category != compactionCategory {
		return fmt.Errorf("sync lost data: %s", err.Error())
	}
	return err
}

func (w *indexWriter) SyncData() error { return w.Sync() }

func (w *indexWriter) Close() error {
	err := errors.Join(w.writePending(), w.File.Close())
	if w.buffer != nil {
		appendBuffers.Put(w.buffer)
		w.buffer, w.pending = nil, nil
	}
	return err
}
