package shard

import "stripeseal/internal/shard/feed"

// GetFeedSlots returns the slots that admit the node's readers of the change feed.
func (s *Service) GetFeedSlots() feed.ReadSlots { return s.feedSlots }
