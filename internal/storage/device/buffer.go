package device

import "unsafe"

const hugePageSize = 2 << 20

// AllocateBuffer returns size zero bytes at a block-aligned address, as direct I/O requires.
func AllocateBuffer(size int) []byte { return allocateAligned(size, BlockSize) }

// AllocateContiguousBuffer is AllocateBuffer for a buffer that is reused for large writes. It asks for
// huge pages, so that a write is one piece of memory for the device. See journal/decisions/devices.md.
func AllocateContiguousBuffer(size int) []byte {
	if size < hugePageSize {
		return AllocateBuffer(size)
	}
	buffer := allocateAligned(size, hugePageSize)
	adviseHugePages(buffer)
	return buffer
}

func allocateAligned(size, alignment int) []byte {
	buffer := make([]byte, size+alignment)
	skip := int(-uintptr(unsafe.Pointer(&buffer[0])) % uintptr(alignment))
	return buffer[skip : skip+size : skip+size]
}
