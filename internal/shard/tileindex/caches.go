package tileindex

import "stripeseal/internal/storage/kv"

// caches is what a leader keeps of its index in memory. All of it follows the index through commit.
type caches struct {
	entries    *entryCache
	prefetched prefetchedRecords
	filters    keyFilters
	gaps       gapCache
	readAhead  readAhead
}

// WithCaches returns the index of a leader for one term. During that term, every Update must be made from it.
func (x Index) WithCaches(table *EntryTable) Index {
	x.caches = &caches{entries: table.newCache()}
	return x
}

// commit commits batch, whose changes of the index must all be in records. A follower has a nil receiver.
func (c *caches) commit(records []Record, batch kv.Batch) error {
	if c == nil {
		return batch.Commit()
	}
	c.gaps.beginCommit(records)
	err := c.entries.commitChange(records, batch.Commit)
	c.gaps.endCommit()
	c.prefetched.removeChanged(records)
	c.filters.addRecords(records)
	return err
}
