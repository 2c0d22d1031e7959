package chunkstore

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"stripeseal/internal/storage/device"
)

// formerDisksFileName has one line for each slot table file that the node had under Config.FormerNodeID. Its
// successor's disks have the same node ID, and must not be relabeled.
const formerDisksFileName = "former-disks"

// RecordFormerDisks durably records on metadataDisk the capacity disks that have a slot table in formerStates, and diskIDs.
func RecordFormerDisks(metadataDisk device.Disk, formerStates []device.Disk, diskIDs []uint64) error {
	var names []string
	for _, id := range diskIDs {
		names = append(names, getTableName(id))
	}
	for _, state := range formerStates {
		found, err := state.List(tableFilePrefix)
		if err != nil {
			return err
		}
		names = append(names, found...)
	}
	return metadataDisk.WriteFile(formerDisksFileName, []byte(strings.Join(names, "\n")))
}

// ListDisksNotIn returns the IDs of the readable disks that the running node of successor does not use. It returns none
// unless that node has named all of its disks.
func (s *Scanner) ListDisksNotIn(successor *Listing) (diskIDs []uint64) {
	if len(successor.DiskIDs) == 0 || successor.HasFailedDisk {
		return nil
	}
	for index := range s.configs {
		label, err := s.readLabel(index)
		if err == nil && label.NodeID == successor.NodeID && label.ClusterID == successor.ClusterID && !slices.Contains(successor.DiskIDs, label.DiskID) {
			diskIDs = append(diskIDs, label.DiskID)
		}
	}
	return diskIDs
}

// isFormerDisk reports whether label is that of a disk that this node had under FormerNodeID.
func (c *Config) isFormerDisk(label *Label) (bool, error) {
	if c.FormerNodeID == 0 || label.NodeID != c.FormerNodeID || label.ClusterID != c.ClusterID {
		return false, nil
	}
	content, err := c.MetadataDisk.ReadFile(formerDisksFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return strings.Contains(string(content), getTableName(label.DiskID)), err
}
