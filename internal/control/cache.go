package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"stripeseal/internal/device"
)

const (
	baseFileName    = "map-base"
	changesFileName = "map-changes"
)

// mapCache stores a node's map as a full base file and a file of the changes since, so that the
// change of one node's state costs each SSD one block.
//
// A revocation always goes into the base, because the loss of the changes file cannot be detected.
type mapCache struct {
	disk        device.Disk
	baseVersion uint64
	baseSize    int
	// stored is the content of the files, or nil if they are not valid.
	stored *state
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
	changes, _, err := readDelta(c.disk, changesFileName)
	if err != nil {
		return nil, err
	}
	loaded, err = loaded.apply(changes)
	if errors.Is(err, errDeltaGap) {
		return nil, fmt.Errorf("%w: %s is older than %s requires", ErrCorrupt, baseFileName, changesFileName)
	}
	c.baseVersion, c.baseSize, c.stored = base.Version, baseSize, loaded
	return loaded, err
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
		content, err := json.Marshal(current.getDelta(c.baseVersion))
		if err != nil {
			return err
		}
		if len(content) <= c.baseSize/2 {
			if err = c.disk.WriteFile(changesFileName, content); err == nil {
				c.stored = current
			}
			return err
		}
	}
	content, err := json.Marshal(current.getDelta(0))
	if err == nil {
		err = c.disk.WriteFile(baseFileName, content)
	}
	if err == nil {
		c.baseVersion, c.baseSize, c.stored = current.Version, len(content), current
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
