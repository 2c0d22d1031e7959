package device

import "golang.org/x/sys/unix"

// probeDevice reads the first block past the page cache, and writes zero bytes. It is not counted.
func (f *meteredFile) probeDevice() error {
	return f.disk.admit(f.disk.scheduler, request{operation: OperationRead}, func() error {
		stored := f.getStoredFile()
		if direct, isDirect := stored.(*directFile); isDirect {
			direct.waitUntilWritable()
		}
		return stored.readAt(make([]byte, BlockSize), 0, false)
	})
}

// getStoredFile returns the backend below the write cache of Options.IsVolatile.
func (f *meteredFile) getStoredFile() backendFile {
	if volatile, isVolatile := f.backend.(*volatileFile); isVolatile {
		return volatile.backendFile
	}
	return f.backend
}

// waitUntilWritable blocks while the file system is frozen, which still serves reads. A write of zero
// bytes changes nothing, not even the modification time.
func (f *directFile) waitUntilWritable() {
	if connection, err := f.direct.SyscallConn(); err == nil {
		// The read of the probe reports the errors of the file.
		_ = connection.Control(func(descriptor uintptr) { _, _ = unix.Pwrite(int(descriptor), nil, 0) })
	}
}
