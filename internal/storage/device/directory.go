package device

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"stripeseal/internal/base/durable"
	"stripeseal/internal/base/sched"
)

// temporaryPrefix marks a file that is not yet renamed to its name.
const temporaryPrefix = ".tmp-"

// Options is the argument of OpenDirectory.
type Options struct {
	Throttle Throttle
	// IsVolatile keeps writes in memory until they are synced, so that killing the process loses
	// or tears them as a power failure would. It costs a copy of each write and is meant for fault tests.
	IsVolatile bool
	// IsExclusive refuses to open a block device that is mounted, or opened with this option elsewhere.
	IsExclusive     bool
	InitialCounters Counters
	// OnWrite and OnRead, if not nil, are called after each increase of Counters.Written and
	// Counters.Read. They must not block.
	OnWrite, OnRead func()
	// CheckAccess, if not nil, precedes each Open and Create, which fail with its error. A file system may have been
	// mounted since the last call.
	CheckAccess func() error
}

// Directory is a Disk on the local file system. A write has reached the device when it returns, so
// the kernel counts the same bytes as GetCounters. Reads use the page cache, without read-ahead.
type Directory struct {
	meteredDisk
	files    *directoryBackend
	getSpace func() (Space, error)
}

// OpenDirectory returns the Disk at path, and creates the directory if it is missing.
func OpenDirectory(path string, options Options) (*Directory, error) {
	if err := makeDirectory(path); err != nil {
		return nil, err
	}
	return NewDirectory(path, options), nil
}

// NewDirectory returns the Disk at path, which may not exist yet. It does no I/O.
func NewDirectory(path string, options Options) *Directory {
	files := &directoryBackend{path: path, isVolatile: options.IsVolatile, isExclusive: options.IsExclusive, writeCaches: map[string]*writeCache{}}
	files.checkAccess = options.CheckAccess
	directory := &Directory{files: files, getSpace: files.getSpace, meteredDisk: meteredDisk{meter: &meter{throttle: options.Throttle, onWrite: options.OnWrite, onRead: options.OnRead}, scheduler: sched.Real{}, backend: files}}
	directory.setCounters(options.InitialCounters)
	return directory
}

// makeDirectory durably creates path and its missing parents.
func makeDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := makeDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return durable.SyncDirectory(parent)
}

// GetPath returns the argument of OpenDirectory.
func (d *Directory) GetPath() string { return d.files.path }

// OverwriteFile is WriteFile into the page cache: neither atomic nor durable, and not counted. The
// kernel writes the file about twice a minute, however often it changes.
func (d *Directory) OverwriteFile(name string, content []byte) error {
	file, err := os.OpenFile(filepath.Join(d.files.path, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeSmallFile(content))
	return errors.Join(err, file.Close())
}

// markNoSpace makes the errors of a full file system match ErrNoSpace.
func markNoSpace(err error) error {
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}

type directoryBackend struct {
	path        string
	isVolatile  bool
	isExclusive bool
	checkAccess func() error
	// installMutex gives each temporary file one writer.
	installMutex sync.Mutex
	cacheMutex   sync.Mutex
	writeCaches  map[string]*writeCache
	// openFiles maps each open *directFile to its name.
	openFiles sync.Map
}

func (b *directoryBackend) runAccessCheck() error {
	if b.checkAccess == nil {
		return nil
	}
	return b.checkAccess()
}

func (b *directoryBackend) open(name string) (backendFile, error) {
	if err := b.runAccessCheck(); err != nil {
		return nil, err
	}
	path := filepath.Join(b.path, name)
	cached, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	file := &directFile{cached: cached, directory: b}
	info, statErr := cached.Stat()
	file.isDevice = statErr == nil && info.Mode().Type() == fs.ModeDevice
	flags := os.O_RDWR | directFlag
	if file.isDevice && b.isExclusive {
		flags |= os.O_EXCL
	}
	var seekErr error
	file.size, seekErr = cached.Seek(0, io.SeekEnd)
	file.direct, err = os.OpenFile(path, flags, 0)
	if err = errors.Join(err, statErr, seekErr, disableReadAhead(cached)); err != nil {
		_ = file.close()
		return nil, err
	}
	b.openFiles.Store(file, name)
	if !b.isVolatile {
		return file, nil
	}
	b.cacheMutex.Lock()
	defer b.cacheMutex.Unlock()
	if b.writeCaches[name] == nil {
		b.writeCaches[name] = &writeCache{}
	}
	return &volatileFile{backendFile: file, cache: b.writeCaches[name]}, nil
}

func (b *directoryBackend) dropWriteCache(name string) {
	b.cacheMutex.Lock()
	defer b.cacheMutex.Unlock()
	delete(b.writeCaches, name)
}

// installFile atomically and durably replaces name with a file that fill has prepared.
func (b *directoryBackend) installFile(name string, fill func(*os.File) error) error {
	b.installMutex.Lock()
	defer b.installMutex.Unlock()
	path, temporaryPath := filepath.Join(b.path, name), filepath.Join(b.path, temporaryPrefix+name)
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file and cannot be replaced", path)
	}
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|directFlag, 0o600)
	if err != nil {
		return markNoSpace(err)
	}
	if err = errors.Join(fill(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = os.Remove(temporaryPath)
		return markNoSpace(err)
	}
	b.dropWriteCache(name)
	return markNoSpace(durable.SyncDirectory(b.path))
}

func (b *directoryBackend) create(name string, size int64) (backendFile, error) {
	if err := b.runAccessCheck(); err != nil {
		return nil, err
	}
	err := b.installFile(name, func(file *os.File) error { return file.Truncate(size) })
	if errors.Is(err, syscall.EFBIG) {
		return nil, fmt.Errorf("%w: the size is %d bytes, and on ext4 a file must be smaller than 16 TiB; "+
			"use XFS, the raw device or a smaller size", err, size)
	} else if err != nil {
		return nil, err
	}
	return b.open(name)
}

func (b *directoryBackend) replace(name string, blocks []byte) error {
	return b.installFile(name, func(file *os.File) error {
		_, err := file.Write(blocks)
		return err
	})
}

func (b *directoryBackend) remove(name string) error {
	if err := os.Remove(filepath.Join(b.path, name)); err != nil {
		return err
	}
	b.dropWriteCache(name)
	return durable.SyncDirectory(b.path)
}

func (b *directoryBackend) list() ([]string, error) {
	entries, err := os.ReadDir(b.path)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() && !strings.HasPrefix(entry.Name(), temporaryPrefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}
