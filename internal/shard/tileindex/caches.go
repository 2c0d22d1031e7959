package tileindex

import "stripeseal/internal/storage/kv"

// Caches is what a leader keeps of its index in memory. All of it follows the index through commit.
type Caches struct {
	Entries    *EntryCache
	Prefetched PrefetchedRecords
	Filters    KeyFilters
	Gaps       GapCache
	ReadAhead  ReadAhead
}

// Commit commits batch, whose changes of the index must all be in records. A follower has a nil receiver.
func (c *Caches) Commit(records []Record, batch kv.Batch) error {
	if c == nil {
		return batch.Commit()
	}
	c.Gaps.beginCommit(records)
	err := c.Entries.commitChange(records, batch.Commit)
	c.Gaps.endCommit()
	c.Prefetched.removeChanged(records)
	c.Filters.addRecords(records)
	return err
}
