package shard

import (
	"context"

	"stripeseal/internal/shard/feed"
)

// GetFeedSlots returns the slots that admit the node's readers of the change feed.
func (s *Service) GetFeedSlots() feed.ReadSlots { return s.feedSlots }

// HoldCatalogScans takes the admission of all catalog scans of the node.
func (s *Service) HoldCatalogScans() {
	s.catalogScans.Acquire(context.Background(), maxCatalogScanCount, 0)
}
