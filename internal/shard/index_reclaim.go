package shard

import (
	"context"
	"time"

	"stripeseal/internal/base/sched"
)

// indexReclaimDelay collects the replaced entries of several slides for one compaction.
const indexReclaimDelay = 15 * time.Second

// runIndexReclaim returns the space of the records that slide indexes have replaced to the SSD.
func (s *Service) runIndexReclaim() {
	for {
		s.indexShrunk.Wait(context.Background(), sched.Forever)
		sched.Sleep(s.Scheduler, indexReclaimDelay)
		if err := s.Store.ReclaimDeleted(); err != nil {
			s.Logger.Warn("compacting the replaced index entries failed", "error", err)
		}
	}
}
