package status

import (
	"fmt"
	"math"

	"stripeseal/internal/compaction"
)

func (s *Status) addWarning(format string, arguments ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf(format, arguments...))
}

func (s *Status) addWarnings() {
	var usedBytes, sizeBytes, failedCount int64
	for _, node := range s.Nodes {
		if count := len(node.SetAside); count > 0 {
			s.addWarning("node %d (%s) keeps damaged or old state until every group has full redundancy: %s (%d in all)", node.ID, node.Address, node.SetAside[0], count)
		}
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
	s.addClockWarnings()
}

func (s *Status) addClockWarnings() {
	wrongCount := 0
	for _, node := range s.Nodes {
		if node.ClockErrorSeconds == 0 {
			continue
		}
		wrongCount++
		direction := "ahead of"
		if node.ClockErrorSeconds < 0 {
			direction = "behind"
		}
		if wrongCount <= maxProblemCount {
			s.addWarning("the clock of node %d (%s) is %.1f s %s the cluster time; check its time synchronization", node.ID, node.Address, math.Abs(node.ClockErrorSeconds), direction)
		}
	}
	if wrongCount > maxProblemCount {
		s.addWarning("the clocks of %d more nodes are wrong", wrongCount-maxProblemCount)
	}
}
