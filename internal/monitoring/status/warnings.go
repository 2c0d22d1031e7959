package status

import (
	"fmt"
	"math"
	"time"

	"stripeseal/internal/base/bytesize"
)

// maxCheckpointLag leaves time for the base of a largest shard.
const maxCheckpointLag = 10 * time.Minute

func (s *Status) addWarning(format string, arguments ...any) {
	s.Warnings = append(s.Warnings, fmt.Sprintf(format, arguments...))
}

func (s *Status) addWarnings() {
	for _, node := range s.Nodes {
		if count := len(node.SetAside); count > 0 {
			s.addWarning("node %d (%s) keeps damaged or old state until every group has full redundancy: %s (%d in all)", node.ID, node.Address, node.SetAside[0], count)
		}
	}
	s.addCapacityWarnings()
	if s.OverdueReclaimBytes > 0 {
		s.addWarning("%v of dead tiles have been due for compaction for over the reclaim time of %v; compaction waits for new writes if the write budget is spent, "+
			"and for a lagging checkpoint", bytesize.Size(s.OverdueReclaimBytes), s.Settings.ReclaimTime)
	}
	if ids := s.listNodeIDs((*Node).isLost); len(ids) > 0 {
		s.addWarning("lost after the repair delay: %s (%d in all)", formatNodeIDs(ids), len(ids))
	}
	if lag := time.Duration(s.CheckpointLagSeconds) * time.Second; lag > maxCheckpointLag {
		s.addWarning("an index checkpoint lags by %v, so the loss of all five SSDs of its shard would undo the changes of that time; its leader's log has the cause", lag)
	}
	if ids := s.listNodeIDs(func(node *Node) bool { return node.AuditFailure != "" }); len(ids) > 0 {
		s.addWarning("audit records wait in the memory of %s: %s", formatNodeIDs(ids), s.getNode(ids[0]).AuditFailure)
	}
	s.addDemotionWarnings()
	s.addLinkWarning()
	s.addSSDFillWarnings()
	s.addDeviceWarnings()
	s.addWearWarnings()
	s.addEncryptionWarning()
	s.addClockWarnings()
	s.addCertificateWarnings()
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

// addDeviceWarnings names the devices that are out of service. They lower the health only until
// their data is rebuilt.
func (s *Status) addDeviceWarnings() {
	failedCount := 0
	for _, node := range s.Nodes {
		for _, drive := range node.Devices {
			if drive.Failure == "" {
				continue
			}
			failedCount++
			if failedCount <= maxProblemCount {
				s.addWarning("%s device %s of node %d (%s) is out of service: %s", drive.Kind, drive.Path, node.ID, node.Address, drive.Failure)
			}
		}
	}
	if failedCount > maxProblemCount {
		s.addWarning("%d more devices are out of service", failedCount-maxProblemCount)
	}
}
