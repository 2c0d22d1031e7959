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

// commit commits batch, whose changes of the index are all in records, unless changesUnnamedKeys. Those others add
// no key. A follower has a nil receiver.
func (c *caches) commit(records []Record, changesUnnamedKeys bool, batch kv.Batch) error {
	if c == nil {
		return batch.Commit()
	}
	c.gaps.beginCommit(records)
	var err error
	if changesUnnamedKeys {
		err = c.entries.commitChange(nil, func() error {
			c.entries.removeAll()
			return batch.Commit()
		})
		c.prefetched.removeAll()
	} else {
		err = c.entries.commitChange(records, batch.Commit)
	}
	c.gaps.endCommit()
	c.prefetched.removeChanged(records)
	c.filters.addRecords(records)
	return err
}
