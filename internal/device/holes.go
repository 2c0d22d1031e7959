package device

// sparseFile is a backendFile that knows its holes.
type sparseFile interface {
	findData(offset int64) (int64, error)
}

// FindData returns the first offset at or after offset that is not known to be in a hole, or the
// file's size. It transfers no data. Only synced writes and discards are certain to be reflected.
func FindData(file File, offset int64) (int64, error) {
	if metered, isMetered := file.(*meteredFile); isMetered && offset < file.Size() {
		if sparse, isSparse := metered.backend.(sparseFile); isSparse {
			return sparse.findData(offset)
		}
	}
	return offset, nil
}

func (f *memoryFile) findData(offset int64) (int64, error) {
	found := f.content.size
	err := f.runLocked(func() error {
		if f.content.blocks[offset/BlockSize] != nil {
			found = offset
			return nil
		}
		for index := range f.content.blocks {
			if index*BlockSize >= offset {
				found = min(found, index*BlockSize)
			}
		}
		return nil
	})
	return found, err
}
