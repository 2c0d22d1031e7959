package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	completionMarker = "_SUCCESS"
	never            = time.Duration(math.MaxInt64)
)

// slideEvidence is what the writes prove about a slide during one page.
type slideEvidence struct {
	hasTiles, mayHaveTiles, hasMarkerDelete bool
	// completionCall and changeCall are the last calls of an acknowledged put of the marker, and of any other change.
	completionCall, changeCall time.Duration
	// markerEnd is the last return of a put of the marker: whatever its outcome, it completes no change that is called later.
	// writeEnd is when the other writes can last have had an effect.
	markerEnd, writeEnd time.Duration
}

// addKey takes the writes of one key that were called before the end of page, and their certain changes.
func (e *slideEvidence) addKey(writes, changes []*Operation, isMarker bool, page *FeedPage) {
	// Each has the value of the deletes, and then that of the puts.
	var acknowledgedCalls, returns [2]time.Duration
	for _, write := range writes {
		kindIndex, end := 0, write.Return
		if write.Kind == Put {
			kindIndex = 1
		}
		if returns[kindIndex] = max(returns[kindIndex], end); write.Outcome == OK && end < page.Call {
			acknowledgedCalls[kindIndex] = write.Call
		} else if write.Outcome == Unknown {
			end = never
		}
		if isMarker && write.Kind == Put {
			e.markerEnd, e.completionCall = max(e.markerEnd, write.Return), acknowledgedCalls[1]
		} else {
			e.writeEnd = max(e.writeEnd, end)
		}
	}
	e.hasTiles, e.mayHaveTiles = e.hasTiles || acknowledgedCalls[1] > returns[0], e.mayHaveTiles || returns[1] > 0 && acknowledgedCalls[0] <= returns[1]
	e.hasMarkerDelete = e.hasMarkerDelete || isMarker && returns[0] > 0
	for _, change := range changes {
		if change.Return < page.Call && (!isMarker || change.Kind != Put) {
			e.changeCall = max(e.changeCall, change.Call)
		}
	}
}

// collectEvidence also has the coordinate directories whose markers were written.
func (c *feedChecker) collectEvidence(page *FeedPage) map[string]*slideEvidence {
	evidence := map[string]*slideEvidence{}
	for _, key := range c.keys {
		writes, slide := c.writes[key], getSlide(key)
		if end := slices.IndexFunc(writes, func(write *Operation) bool { return write.Call > page.Return }); end >= 0 {
			writes = writes[:end]
		}
		for _, directory := range listDirectories(key) {
			if directory == slide || directory > slide && c.writes[directory+completionMarker] != nil {
				if evidence[directory] == nil {
					evidence[directory] = &slideEvidence{}
				}
				evidence[directory].addKey(writes, c.selectCertainChanges(writes), directory != "" && key == directory+completionMarker, page)
			}
		}
	}
	return evidence
}

// checkEvents checks the last event of each slide after a synced page.
func (c *feedChecker) checkEvents(pageIndex int) (violations []Violation) {
	page := &c.pages[pageIndex]
	evidence := c.collectEvidence(page)
	// An upgrade judges the completions from before the first page by the times of their tiles.
	openedAt := c.pages[0].Return
	for _, slide := range slices.Sorted(maps.Keys(evidence)) {
		known, state := evidence[slide], ""
		switch event, mayBePurged := c.findLastEvent(slide, pageIndex); {
		case known.completionCall > max(known.writeEnd, openedAt) && event != "completed":
			state = "is complete"
		case known.hasTiles && event == "deleted" && getSlide(slide) == slide:
			state = "has tiles"
		// A nested slide that was deleted and purged has ended, so later tiles of its directory give it no event before the next marker.
		case mayBePurged && (!known.hasTiles || getSlide(slide) != slide && known.hasMarkerDelete):
		case (known.markerEnd == 0 || known.changeCall > max(known.markerEnd, openedAt)) && event == "completed":
			state = "is not complete"
		case !known.mayHaveTiles && event != "deleted":
			state = "has no tile"
		}
		if state != "" {
			event, _ := c.findLastEvent(slide, pageIndex)
			detail := fmt.Sprintf("it %s during the page [%v, %v], but its last event is %s: %+v", state, page.Call, page.Return, event, *known)
			violations = append(violations, Violation{WrongEvent, slide, detail})
		}
	}
	return violations
}

// findLastEvent returns "deleted" for a slide without an event. mayBePurged means that a purge may have replaced later ones.
func (c *feedChecker) findLastEvent(slide string, pageIndex int) (event string, mayBePurged bool) {
	last, lastPurgeNumber := delivery{Change: &Change{Event: "deleted"}}, 0
	for _, directory := range listDirectories(slide) {
		for _, found := range c.selectDeliveries(directory, c.findFirstPage(pageIndex), pageIndex) {
			if found.IsPurge {
				lastPurgeNumber = max(lastPurgeNumber, found.number)
			} else if directory == slide {
				last = found
			}
		}
	}
	return last.Event, lastPurgeNumber > last.number
}
