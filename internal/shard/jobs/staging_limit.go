package jobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/protocol"
)

// WaitForStagingCapacity returns nil once the shard may stage more of bucket, or a refusal at deadline.
func (s *Sealer) WaitForStagingCapacity(bucket string, deadline time.Duration) error {
	for {
		s.runner.lockShared()
		// A split needs the journals' last space for its copies of the staged tiles.
		isHeldForSplit := s.isBacklogBlocked && s.runner.countRunning(jobSplit) > 0
		hasCapacity := s.hasStagingCapacity() && !isHeldForSplit
		// Staging bridges an outage, but must not accept what the capacity disks will never take. Audit records
		// are excepted until staging fills up, because a recovery waits for them, and always while a purge does.
		isFull := s.isFull() && (bucket != tile.AuditBucket || s.hasBacklog() && s.runner.countRunning(jobPurge) == 0)
		progress := s.progress
		s.runner.unlockShared()
		if hasCapacity && !isFull {
			return nil
		}
		if isFull || !progress.Wait(context.Background(), s.term.Scheduler, deadline-s.term.Now()) {
			return s.ExplainFullStaging()
		}
	}
}

// isFull reports whether puts are refused for lack of capacity. The caller holds the runner's lock.
func (s *Sealer) isFull() bool {
	return s.state.GetTotals().StagedBytes >= min(s.threshold, s.stripeCapacity) && errors.Is(s.runner.getSealError(), chunkstore.ErrFull)
}

// ExplainFullStaging returns the refusal for a put that staging has no space for.
func (s *Sealer) ExplainFullStaging() error {
	s.runner.lockShared()
	err := s.runner.getSealError()
	s.runner.unlockShared()
	if err == nil {
		// Other shards may have filled the journals, before this one has tried a seal.
		_, err = s.term.Stripes.ChooseGeometry(device.CauseSeal)
	}
	if err == nil {
		return protocol.NewError(protocol.StatusOverloaded, "staging of shard %d is full: writes arrive faster than they are sealed", s.term.ID)
	}
	return s.explainSealFailure(err)
}

func (s *Sealer) explainSealFailure(err error) error {
	status := protocol.StatusUnavailable
	if errors.Is(err, chunkstore.ErrFull) {
		status = protocol.StatusFull
	} else if errors.Is(err, chunkstore.ErrBusy) {
		status = protocol.StatusOverloaded
	}
	return protocol.NewError(status, "shard %d cannot seal: %v", s.term.ID, err)
}

var errStagingLimit = errors.New("its staging is full, because seals are too slow")

// hasStagingCapacity reports whether the shard is within its own staging limits. The caller holds the runner's lock.
func (s *Sealer) hasStagingCapacity() bool {
	totals := s.state.GetTotals()
	return totals.StagedBytes < maxStagedBytes+s.extraStagingBytes && totals.StagedCount < maxStagedCount
}

// updateStagingLimit keeps the byte limit above the staged bytes while too few nodes are up for a seal, so that only the
// journals and maxStagedCount bound them. Afterwards the limit follows the backlog down, also under a new leader. The
// caller holds the runner's lock.
func (s *Sealer) updateStagingLimit(hasTooFewNodes bool) {
	stagedBytes := s.state.GetTotals().StagedBytes
	extraBytes := max(stagedBytes-maxStagedBytes/2, 0)
	if isInherited := s.threshold == 0 && stagedBytes > maxStagedBytes; !hasTooFewNodes && !isInherited {
		extraBytes = min(extraBytes, s.extraStagingBytes)
	}
	s.extraStagingBytes = extraBytes
}

// hasBacklog reports that staging is filling up. The caller holds the runner's lock.
func (s *Sealer) hasBacklog() bool {
	totals := s.state.GetTotals()
	return s.isUnderPressure || totals.StagedBytes > maxStagedBytes/2 || totals.StagedCount > maxStagedCount/2
}

// FindRefusal returns the reason why the shard would refuse a put now, or nil.
func (s *Sealer) FindRefusal() error {
	refusal := s.term.Replica.GetStatus().Refusal
	s.runner.lockShared()
	defer s.runner.unlockShared()
	sealErr := s.runner.getSealError()
	if !s.hasStagingCapacity() || s.isFull() {
		return cmp.Or(sealErr, errStagingLimit)
	}
	if refusal != nil && sealErr != nil {
		return fmt.Errorf("%w, and seals fail: %w", refusal, sealErr)
	}
	return refusal
}
