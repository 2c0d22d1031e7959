package tileindex

import (
	"slices"
	"sync"

	"stripeseal/internal/base/tile"
)

// maxGapCount bounds a gapCache.
const maxGapCount = 16

// gapCache has key ranges in which a leader's index has no entry. A seek steps over every deleted
// entry that the store has not compacted yet, so without it a caller that lists and deletes the first
// page again and again would pay for all earlier pages each time.
type gapCache struct {
	mutex sync.Mutex
	// gaps has the most recently started last.
	gaps []*gap
	// committing is the records of the commit in progress.
	committing []Record
}

// gap has no entry from start to knownEnd. No entry below limit has been added since the gap's seek began.
type gap struct{ start, knownEnd, limit tile.RoutingKey }

// trim takes records in key order.
func (g *gap) trim(records []Record) {
	index := searchRecords(records, g.start)
	for ; index < len(records) && records[index].Key < g.limit; index++ {
		if records[index].Exists {
			g.limit = records[index].Key
			g.knownEnd = min(g.knownEnd, g.limit)
			return
		}
	}
}

// gapScanner is the Scanner that skips the known gaps.
type gapScanner struct{ index Index }

func (s gapScanner) Scan(keys tile.Range, read func(reader *Reader)) error {
	gaps := &s.index.caches.gaps
	var started *gap
	keys.Start, started = gaps.beginSeek(keys)
	firstKey := keys.End
	if keys.Start < keys.End {
		err := s.index.Scan(keys, func(reader *Reader) {
			firstKey = reader.GetKey()
			read(reader)
		})
		if err != nil {
			return err
		}
	}
	gaps.endSeek(started, firstKey)
	return nil
}

// beginSeek returns the key from which a seek in keys, which is bounded, may start. The caller creates
// its iterator afterwards, and passes the result to endSeek.
func (c *gapCache) beginSeek(keys tile.Range) (from tile.RoutingKey, started *gap) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	started = &gap{start: keys.Start, knownEnd: keys.Start, limit: keys.End}
	for _, known := range c.gaps {
		if known.start <= keys.Start {
			started.knownEnd = max(started.knownEnd, min(known.knownEnd, keys.End))
		}
	}
	started.trim(c.committing)
	c.gaps = append(c.gaps, started)
	if len(c.gaps) > maxGapCount {
		c.gaps = slices.Delete(c.gaps, 0, 1)
	}
	return started.knownEnd, started
}

// endSeek records that the seek has found no entry before end.
func (c *gapCache) endSeek(started *gap, end tile.RoutingKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	started.knownEnd = min(end, started.limit)
}

// beginCommit precedes the commit of records, which are in key order, and endCommit follows it.
func (c *gapCache) beginCommit(records []Record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.committing = records
	for _, known := range c.gaps {
		known.trim(records)
	}
}

func (c *gapCache) endCommit() { c.beginCommit(nil) }
