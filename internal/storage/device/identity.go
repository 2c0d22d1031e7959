package device

import "fmt"

// GetFileIdentity returns a text that differs between file and a copy of it. A snapshot of its file system keeps the text.
func GetFileIdentity(file File) (string, error) {
	return file.(*meteredFile).backend.getIdentity()
}

// GetFileGeneration returns a suffix for GetFileIdentity on a file system without birth times, where a copy can get the
// inode of its deleted original. It is a space and the inode's generation, or else "".
func GetFileGeneration(file File) string {
	return file.(*meteredFile).backend.getGeneration()
}

func (f *memoryFile) getGeneration() string {
	if f.content.generation == 0 {
		return ""
	}
	return fmt.Sprint(" ", f.content.generation)
}

// CopyFilesToSameInodes is CopyFiles on a file system without birth times, which reuses each inode.
func (d *MemoryDisk) CopyFilesToSameInodes() *MemoryDisk {
	copied := d.Clone()
	for _, content := range copied.files {
		content.generation++
	}
	return copied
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
