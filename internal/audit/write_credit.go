package audit

import (
	"maps"
	"strings"
	"time"
)

// Records are sealed like tiles, so those of tiny tiles in one directory each would take the capacity disks
// past 2.0x. See journal/bug-audit-log-amplification.md.
const (
	// contentBytesPerCredit of written tiles earn one byte of records, and each second earns creditPerSecond.
	contentBytesPerCredit = 32
	creditPerSecond       = 64
	// maxWriteCredit bounds the credit, and the debt of summaries.
	maxWriteCredit = 32 << 10
	// storedRecordOverhead is the encoded size of a record without its slide.
	storedRecordOverhead = 12
)

// writeCredit limits the records of writes that are too small to pay for their own. It outlasts the intervals.
type writeCredit struct {
	// spentBytes is 0 while the credit is maxWriteCredit.
	spentBytes int
	refilledAt time.Duration
	// previousSlide is that of the last write.
	previousSlide []byte
}

// writeCredits is keyed by access key, so that no credential can reduce the precision of another's records.
type writeCredits map[string]*writeCredit

// limitPrecision changes only successful writes of a known size.
func (c writeCredits) limitPrecision(event Event, now time.Duration, records *table) Event {
	if event.Action != ActionWrite || event.Outcome != OutcomeOK || event.ContentSize <= 0 {
		return event
	}
	if c[event.AccessKey] == nil {
		c[strings.Clone(event.AccessKey)] = &writeCredit{refilledAt: now}
	}
	return c[event.AccessKey].limitPrecision(event, now, records)
}

// removeRefilled removes the credits that equal a new one.
func (c writeCredits) removeRefilled(now time.Duration) {
	maps.DeleteFunc(c, func(_ string, credit *writeCredit) bool {
		return int((now-credit.refilledAt)/time.Second)*creditPerSecond > credit.spentBytes
	})
}

// limitPrecision returns event, or a summary if its record is new and unfunded: that of the directory which it shares
// with the previous write, or else that of its bucket.
func (c *writeCredit) limitPrecision(event Event, now time.Duration, records *table) Event {
	earnedBytes, elapsed := event.ContentSize/contentBytesPerCredit, max(now-c.refilledAt, 0).Truncate(time.Second)
	c.spentBytes = max(c.spentBytes-earnedBytes-int(elapsed/time.Second)*creditPerSecond, 0)
	c.refilledAt += elapsed
	sharedLength := 0
	for sharedLength < min(len(event.Slide), len(c.previousSlide)) && event.Slide[sharedLength] == c.previousSlide[sharedLength] {
		sharedLength++
	}
	c.previousSlide = append(c.previousSlide[:0], event.Slide...)
	spendCredit := func(size, limit int) bool {
		if records.findCounter(&event) != nil {
			return true
		}
		if size > earnedBytes && c.spentBytes+size > limit {
			return false
		}
		c.spentBytes += size
		return true
	}
	if spendCredit(storedRecordOverhead+len(event.Slide)-sharedLength, maxWriteCredit) {
		return event
	}
	event.IsSummary, event.IsPrefix = true, true
	event.Slide = event.Slide[:strings.LastIndexByte(event.Slide[:sharedLength], '/')+1]
	if !spendCredit(storedRecordOverhead+len(event.Slide), 2*maxWriteCredit) {
		event.Slide = ""
	}
	return event
}
