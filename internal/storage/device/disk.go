package device

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"unsafe"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
)

// ErrChecksum reports that the content of a file from WriteFile is damaged.
var ErrChecksum = errors.New("checksum mismatch")

// A file from WriteFile is: version (1 byte), content length (4), content, CRC32C of the
// preceding bytes (4), zeros up to a whole block. Integers are little-endian.
const (
	smallFileVersion    = 1
	smallFileHeaderSize = 5
)

// backend stores the files of a disk.
type backend interface {
	open(name string) (backendFile, error)
	create(name string, size int64) (backendFile, error)
	// replace atomically and durably replaces a file with whole, aligned blocks.
	replace(name string, blocks []byte) error
	remove(name string) error
	list() ([]string, error)
}

// backendFile receives only ranges that are within the file and, except for reads, aligned.
type backendFile interface {
	readAt(buffer []byte, offset int64, isCached bool) error
	writeAt(buffer []byte, offset int64, isCached bool) error
	sync() error
	discard(offset, length int64) error
	findData(offset int64) (int64, error)
	// dropCache removes the file from the page cache, from offset to its end.
	dropCache(offset int64) error
	getFileSystemSpace() (Space, error)
	getSize() int64
	getIdentity() (string, error)
	getGeneration() string
	isBlockDevice() bool
	close() error
}

// meteredDisk implements Disk for any backend.
type meteredDisk struct {
	*meter
	scheduler sched.Scheduler
	backend   backend
}

// Open implements Disk.
func (d *meteredDisk) Open(name string) (File, error) {
	file, err := d.backend.open(name)
	if err != nil {
		return nil, err
	}
	return &meteredFile{disk: d, name: name, backend: file}, nil
}

// Create implements Disk.
func (d *meteredDisk) Create(name string, size int64) (File, error) {
	file := &meteredFile{disk: d, name: name}
	err := d.admit(d.scheduler, request{operation: OperationCreate}, func() (err error) {
		file.backend, err = d.backend.create(name, size)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Remove implements Disk.
func (d *meteredDisk) Remove(name string) error { return d.backend.remove(name) }

// List implements Disk.
func (d *meteredDisk) List(prefix string) ([]string, error) {
	names, err := d.backend.list()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
	slices.Sort(names)
	return names, err
}

// ReadFile implements Disk. Damaged content gives an error that matches ErrChecksum.
func (d *meteredDisk) ReadFile(name string) ([]byte, error) {
	file, err := d.Open(name)
	if err != nil {
		return nil, err
	}
	stored := make([]byte, file.Size())
	if err := errors.Join(file.ReadAt(stored, 0, CauseMetadata), file.Close()); err != nil {
		return nil, err
	}
	content, err := decodeSmallFile(stored)
	if err != nil {
		return nil, fmt.Errorf("file %s: %w", name, err)
	}
	return content, nil
}

func decodeSmallFile(stored []byte) ([]byte, error) {
	if len(stored) < smallFileHeaderSize {
		return nil, ErrChecksum
	}
	end := smallFileHeaderSize + int(binary.LittleEndian.Uint32(stored[1:]))
	if end+crc32.Size > len(stored) || wire.Checksum(stored[:end]) != binary.LittleEndian.Uint32(stored[end:]) {
		return nil, ErrChecksum
	}
	if stored[0] != smallFileVersion {
		return nil, fmt.Errorf("%w: format version is %d, but only version %d is supported", ErrNewerFormat, stored[0], smallFileVersion)
	}
	return stored[smallFileHeaderSize:end], nil
}

func encodeSmallFile(content []byte) []byte {
	end := smallFileHeaderSize + len(content)
	blocks := AllocateBuffer(RoundUp(end + crc32.Size))
	blocks[0] = smallFileVersion
	binary.LittleEndian.PutUint32(blocks[1:], uint32(len(content)))
	copy(blocks[smallFileHeaderSize:], content)
	binary.LittleEndian.PutUint32(blocks[end:], wire.Checksum(blocks[:end]))
	return blocks
}

// WriteFile implements Disk.
func (d *meteredDisk) WriteFile(name string, content []byte) error {
	blocks := encodeSmallFile(content)
	io := request{operation: OperationWrite, name: name, length: int64(len(blocks)), cause: CauseMetadata}
	return d.admit(d.scheduler, io, func() error { return d.backend.replace(name, blocks) })
}

type meteredFile struct {
	disk    *meteredDisk
	name    string
	backend backendFile
}

func (f *meteredFile) checkRange(offset, length, alignment int64) error {
	if offset < 0 || length < 0 || offset > f.Size()-length {
		return fmt.Errorf("file %s: offset %d and length %d are outside its size %d", f.name, offset, length, f.Size())
	}
	if offset%alignment != 0 || length%alignment != 0 {
		return fmt.Errorf("file %s: offset %d and length %d must be multiples of %d", f.name, offset, length, alignment)
	}
	return nil
}

func (f *meteredFile) ReadAt(buffer []byte, offset int64, cause Cause) error {
	if err := f.checkRange(offset, int64(len(buffer)), 1); err != nil {
		return err
	}
	io := request{operation: OperationRead, name: f.name, offset: offset, length: int64(len(buffer)), cause: cause}
	return f.disk.admit(f.disk.scheduler, io, func() error { return f.backend.readAt(buffer, offset, cause != CauseScrub) })
}

func (f *meteredFile) WriteAt(buffer []byte, offset int64, cause Cause) error {
	return f.write(buffer, offset, cause, false)
}

func (f *meteredFile) WriteThrough(buffer []byte, offset int64, cause Cause) error {
	return f.write(buffer, offset, cause, true)
}

func (f *meteredFile) write(buffer []byte, offset int64, cause Cause, isCached bool) error {
	if err := f.checkRange(offset, int64(len(buffer)), BlockSize); err != nil {
		return err
	}
	if len(buffer) > 0 && uintptr(unsafe.Pointer(&buffer[0]))%BlockSize != 0 {
		return fmt.Errorf("file %s: buffer address must be a multiple of %d", f.name, BlockSize)
	}
	io := request{operation: OperationWrite, name: f.name, offset: offset, length: int64(len(buffer)), cause: cause}
	return f.disk.admit(f.disk.scheduler, io, func() error { return f.backend.writeAt(buffer, offset, isCached) })
}

func (f *meteredFile) Sync() error {
	return f.disk.admit(f.disk.scheduler, request{operation: OperationSync}, f.backend.sync)
}

func (f *meteredFile) Discard(offset, length int64) error {
	if err := f.checkRange(offset, length, BlockSize); err != nil || length == 0 {
		return err
	}
	io := request{operation: OperationWrite}
	if f.backend.isBlockDevice() {
		io.name, io.offset, io.length, io.cause = f.name, offset, length, CauseDiscard
	}
	return f.disk.admit(f.disk.scheduler, io, func() error { return f.backend.discard(offset, length) })
}

func (f *meteredFile) Size() int64 { return f.backend.getSize() }

func (f *meteredFile) Close() error { return f.backend.close() }
