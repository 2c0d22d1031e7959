package device

import "golang.org/x/sys/unix"

// probeDevice reads the first block past the page cache, and writes zero bytes. It is not counted.
func (f *meteredFile) probeDevice() error {
	return f.disk.admit(f.disk.scheduler, request{operation: OperationRead}, func() error {
		stored := f.backend
		if volatile, isVolatile := stored.(*volatileFile); isVolatile {
			stored = volatile.backendFile
		}
		if direct, isDirect := stored.(*directFile); isDirect {
			direct.waitUntilWritable()
		}
		return stored.readAt(make([]byte, BlockSize), 0, false)
	})
}

// waitUntilWritable blocks while the file system is frozen, which still serves reads. A write of zero
// bytes changes nothing, not even the modification time.
func (f *directFile) waitUntilWritable() {
	if connection, err := f.direct.SyscallConn(); err == nil {
		// The read of the probe reports the errors of the file.
		_ = connection.Control(func(descriptor uintptr) { _, _ = unix.Pwrite(int(descriptor), nil, 0) })
	}
}
