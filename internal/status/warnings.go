package status

import (
	"fmt"

	"stripeseal/internal/compaction"
)

func (s *Status) addWarning(format string, arguments ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf(format, arguments...))
}

func (s *Status) addWarnings() {
	var usedBytes, sizeBytes, failedCount int64
	for _, node := range s.Nodes {
		for _, drive := range node.Devices {
			usedBytes, sizeBytes = usedBytes+drive.UsedBytes, sizeBytes+drive.SizeBytes
			if drive.Failure != "" {
				failedCount++
			}
		}
	}
	if s.FullShardCount > 0 {
		s.addWarning("%d of %d shards refuse writes, because the capacity disks or their file systems are full", s.FullShardCount, s.ShardCount)
	}
	if sizeBytes > 0 && 100*float64(usedBytes)/float64(sizeBytes) >= compaction.PressureFillPercent {
		s.addWarning("the capacity disks are %s full; add capacity or delete tiles", FormatPercent(usedBytes, sizeBytes))
	}
	if failedCount > 0 {
		s.addWarning("capacity disks out of service: %d", failedCount)
	}
}
