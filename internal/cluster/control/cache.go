package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"stripeseal/internal/storage/device"
)

const (
	baseFileName    = "map-base"
	changesFileName = "map-changes"
)

// mapCache stores a node's map as a full base file and a chain of files of the changes since, so that
// the change of one node or bucket costs each SSD one block.
//
// A revocation always goes into the base, because the loss of a changes file cannot be detected.
type mapCache struct {
	disk     device.Disk
	baseSize int
	tail     chainTail
	// stored is the content of the files, or nil if they are not valid.
	stored *state
}

// chainTail is the last changes file, which saves replace until it exceeds maxTailSize. Later files are obsolete.
type chainTail struct {
	index int
	// from is the version before the file's changes.
	from uint64
	// size is that of the file, and earlierSize that of the files before it.
	size, earlierSize int
}

// maxTailSize leaves space in the file's block for the next change.
const maxTailSize = device.BlockSize * 3 / 4

func (t chainTail) getFileName() string {
	if t.index == 0 {
		return changesFileName
	}
	return fmt.Sprintf("%s-%d", changesFileName, t.index)
}

// getNext returns the empty file after t, whose changes end at version.
func (t chainTail) getNext(version uint64) chainTail {
	return chainTail{index: t.index + 1, from: version, earlierSize: t.earlierSize + t.size}
}

// readDelta returns nil if the file does not exist, and ErrCorrupt if it is damaged.
func readDelta(disk device.Disk, name string) (stored *delta, size int, err error) {
	content, err := disk.ReadFile(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, 0, nil
	case device.IsFileDamaged(err):
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	case err == nil:
		err = json.Unmarshal(content, &stored)
	}
	if err == nil && stored.isLockout() {
		err = fmt.Errorf("%w: the map is from the lockout of an outdated release", ErrCorrupt)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("read %s: %w", name, err)
	}
	return stored, len(content), nil
}

// load returns ErrCorrupt if the files are damaged or do not belong together.
func (c *mapCache) load() (*state, error) {
	base, baseSize, err := readDelta(c.disk, baseFileName)
	if err != nil {
		return nil, err
	}
	if base == nil {
		return nil, fmt.Errorf("%w: %s is missing", ErrCorrupt, baseFileName)
	}
	loaded, err := new(state).apply(base)
	if err != nil {
		return nil, err
	}
	tail := chainTail{from: loaded.Version}
	for next := tail; ; next = tail.getNext(loaded.Version) {
		var changes *delta
		if changes, next.size, err = readDelta(c.disk, next.getFileName()); err != nil {
			return nil, err
		}
		updated, err := loaded.apply(changes)
		if errors.Is(err, errDeltaGap) {
			return nil, fmt.Errorf("%w: the map before %s is older than that file requires", ErrCorrupt, next.getFileName())
		}
		if err != nil {
			return nil, err
		}
		if updated == loaded {
			c.baseSize, c.tail, c.stored = baseSize, tail, loaded
			return loaded, nil
		}
		loaded, tail = updated, next
	}
}

func (s *state) hasCredential(accessKey string) bool {
	_, exists := s.access.Credentials[accessKey]
	return exists
}

// hasRevoked reports whether the files have a credential that current lacks.
func (c *mapCache) hasRevoked(current *state) bool {
	for accessKey := range c.stored.access.Credentials {
		if !current.hasCredential(accessKey) {
			return true
		}
	}
	return false
}

// save does nothing if the files have current or a later version.
func (c *mapCache) save(current *state) error {
	if c.stored != nil && c.stored.Version >= current.Version {
		return nil
	}
	if c.stored != nil && !c.hasRevoked(current) {
		tail := c.tail
		if tail.size > maxTailSize {
			tail = tail.getNext(c.stored.Version)
		}
		content, err := json.Marshal(current.getDelta(tail.from))
		if err != nil {
			return err
		}
		tail.size = len(content)
		if tail.earlierSize+tail.size <= c.baseSize/2 {
			if err = c.disk.WriteFile(tail.getFileName(), content); err == nil {
				c.tail, c.stored = tail, current
			}
			return err
		}
	}
	content, err := json.Marshal(current.getDelta(0))
	if err == nil {
		err = c.disk.WriteFile(baseFileName, content)
	}
	if err == nil {
		c.tail, c.baseSize, c.stored = chainTail{from: current.Version}, len(content), current
	}
	return err
}

// invalidateIfRevoked makes the next start fetch the map, if the files have a credential that current
// lacks. It needs no free space.
func (c *mapCache) invalidateIfRevoked(current *state) error {
	if c.stored == nil || !c.hasRevoked(current) {
		return nil
	}
	c.stored = nil
	return c.disk.Remove(baseFileName)
}
