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
type mapCache struct {
	disk        device.Disk
	baseVersion uint64
	baseSize    int
}

// readDelta returns nil if the file does not exist.
func readDelta(disk device.Disk, name string) (stored *delta, size int, err error) {
	content, err := disk.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("read %s: %w", name, err)
	}
	return stored, len(content), nil
}

func (c *mapCache) load() (*state, error) {
	base, baseSize, err := readDelta(c.disk, baseFileName)
	if err != nil {
		return nil, err
	}
	if base == nil {
		return nil, fmt.Errorf("%w: %s is missing", ErrCorrupt, baseFileName)
	}
	c.baseVersion, c.baseSize = base.Version, baseSize
	changes, _, err := readDelta(c.disk, changesFileName)
	if err != nil {
		return nil, err
	}
	loaded, err := new(state).apply(base)
	if err != nil {
		return nil, err
	}
	return loaded.apply(changes)
}

func (c *mapCache) save(current *state) error {
	if c.baseVersion > 0 {
		content, err := json.Marshal(current.getDelta(c.baseVersion))
		if err != nil {
			return err
		}
		if len(content) <= c.baseSize/2 {
			return c.disk.WriteFile(changesFileName, content)
		}
	}
	content, err := json.Marshal(current.getDelta(0))
	if err == nil {
		err = c.disk.WriteFile(baseFileName, content)
	}
	if err == nil {
		c.baseVersion, c.baseSize = current.Version, len(content)
	}
	return err
}
