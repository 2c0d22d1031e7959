package device

import (
	"errors"

	"golang.org/x/sys/unix"
)

// probeDevice reads the first block past the page cache, and writes zero bytes. It is not counted.
func (f *meteredFile) probeDevice() error {
	return f.disk.admit(f.disk.scheduler, request{operation: OperationRead}, func() error {
		_ = CheckWritable(f) // Only its duration matters here: a frozen file system still serves reads.
		return f.getStoredFile().readAt(make([]byte, BlockSize), 0, false)
	})
}

// getStoredFile returns the backend below the write cache of Options.IsVolatile.
func (f *meteredFile) getStoredFile() backendFile {
	if volatile, isVolatile := f.backend.(*volatileFile); isVolatile {
		return volatile.backendFile
	}
	return f.backend
}

// CheckWritable writes zero bytes to file, which changes nothing, not even the modification time. That blocks while
// the file system is frozen, and fails if the kernel refuses all writes. A success says nothing about the drive.
func CheckWritable(file File) error {
	metered := file.(*meteredFile)
	direct, isDirect := metered.getStoredFile().(*directFile)
	if !isDirect {
		return nil
	}
	defer metered.disk.pending.begin().Add(-1)
	connection, err := direct.direct.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := connection.Control(func(descriptor uintptr) { _, err = unix.Pwrite(int(descriptor), nil, 0) })
	return errors.Join(controlErr, err)
}
