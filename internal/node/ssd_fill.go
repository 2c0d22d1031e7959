package node

import (
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/journal"
)

// startExtentCount is the free space for a start, in journal extents: one for the journal, and as much for the index and the small files.
const startExtentCount = 2

// measureSSDFill queries the file system, because usage does not show what another program has taken while the journal was idle.
func (c *Config) measureSSDFill(usage journal.Usage) status.SSDFill {
	if c.getSSDSpace == nil {
		return ""
	}
	switch space, err := c.getSSDSpace(); {
	case err != nil || space.IsOutOfInodes || space.Free < startExtentCount*usage.ExtentSize:
		// The index does not open either if the query fails.
		return status.SSDFull
	case space.Free < usage.MinFreeSize:
		return status.SSDNearlyFull
	}
	return ""
}
