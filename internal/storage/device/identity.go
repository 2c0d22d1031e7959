package device

import "fmt"

// GetFileIdentity returns a text that differs between file and a copy of it. A snapshot of its file system keeps the text.
func GetFileIdentity(file File) (string, error) {
	return file.(*meteredFile).backend.getIdentity()
}

func (f *memoryFile) getIdentity() (string, error) {
	return fmt.Sprint("copy ", f.content.copyNumber), nil
}

// CopyFiles is Clone by cp instead of a snapshot, so each file gets another identity.
func (d *MemoryDisk) CopyFiles() *MemoryDisk {
	copied := d.Clone()
	for _, content := range copied.files {
		content.copyNumber++
	}
	return copied
}
