package device

import "unsafe"

// AllocateBuffer returns size zero bytes at a block-aligned address, as direct I/O requires.
func AllocateBuffer(size int) []byte {
	buffer := make([]byte, size+BlockSize)
	skip := int(-uintptr(unsafe.Pointer(&buffer[0])) % BlockSize)
	return buffer[skip : skip+size : skip+size]
}
