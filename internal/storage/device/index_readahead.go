package device

import (
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const readaheadSize = 64 << 10

var readaheadBuffers = sync.Pool{New: func() any { return new([readaheadSize]byte) }}

// readaheadFile is a table that one compaction or scan reads in order. Pebble reads it in blocks of
// 4 KiB, each of which would be a system call and a request to the device. It is not safe for concurrent use.
type readaheadFile struct {
	vfs.File
	buffer *[readaheadSize]byte
	// content is the part of buffer that holds the file's bytes from offset.
	content []byte
	offset  int64
}

func newReadaheadFile(file vfs.File) *readaheadFile {
	return &readaheadFile{File: file, buffer: readaheadBuffers.Get().(*[readaheadSize]byte)}
}

func (f *readaheadFile) ReadAt(destination []byte, offset int64) (int, error) {
	if len(destination) > readaheadSize {
		return f.File.ReadAt(destination, offset)
	}
	if offset < f.offset || offset+int64(len(destination)) > f.offset+int64(len(f.content)) {
		f.content = nil
		length, err := f.File.ReadAt(f.buffer[:], offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		f.content, f.offset = f.buffer[:length], offset
	}
	length := copy(destination, f.content[offset-f.offset:])
	if length < len(destination) {
		return length, io.EOF
	}
	return length, nil
}

func (f *readaheadFile) Close() error {
	if f.buffer != nil {
		readaheadBuffers.Put(f.buffer)
		f.buffer, f.content = nil, nil
	}
	return f.File.Close()
}
