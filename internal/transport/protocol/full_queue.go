package protocol

import "strings"

// FullQueueMessage marks a StatusOverloaded that ends once the shard's index has caught up with earlier writes.
const FullQueueMessage = "replication queue is full"

// IsFullQueue reports whether the shard, or the catalog shard that it needs, has refused with FullQueueMessage.
func (h *Header) IsFullQueue() bool {
	return h.Status == StatusOverloaded && strings.Contains(h.Message, FullQueueMessage)
}
