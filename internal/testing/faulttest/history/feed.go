package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// The rules of CheckFeed.
const (
	// MissedChange is an acknowledged change that the feed has not delivered by the end of the next synced page.
	MissedChange Rule = "missed_change"
	// WrongEvent means that the last event of a slide contradicts its state after a synced page.
	WrongEvent Rule = "wrong_event"
)

// maxCheckedStateCount bounds the synced pages after which CheckFeed checks the events of all slides.
const maxCheckedStateCount = 16

// FeedPage is one successful read of the whole bucket's change feed.
type FeedPage struct {
	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`
	// IsFirst means that the request had no cursor. Any other had that of the previous page.
	IsFirst bool `json:"is_first,omitempty"`
	// IsSynced means that the page has a time until which it is complete.
	IsSynced bool     `json:"is_synced,omitempty"`
	Changes  []Change `json:"changes,omitempty"`
}

// Change has the JSON form of the S3 API.
type Change struct {
	Slide   string     `json:"slide"`
	Event   string     `json:"event"`
	Ranges  []KeyRange `json:"ranges,omitempty"`
	IsPurge bool       `json:"purged,omitempty"`
}

// KeyRange is the keys from First through Last. An empty bound is open.
type KeyRange struct {
	First string `json:"first,omitempty"`
	Last  string `json:"last,omitempty"`
}

// covers requires a key under the change's slide.
func (c *Change) covers(key string) bool {
	contains := func(keys KeyRange) bool { return key >= keys.First && (keys.Last == "" || key <= keys.Last) }
	return c.IsPurge || c.Slide == getSlide(key) && (len(c.Ranges) == 0 || slices.ContainsFunc(c.Ranges, contains))
}

// delivery is one change in the pages of a feed.
type delivery struct {
	*Change
	pageIndex int
	// number counts all changes.
	number int
}

// feedChecker compares the pages of one reader with the writes.
type feedChecker struct {
	pages []FeedPage
	// deliveries has those of each directory, in order.
	deliveries map[string][]delivery
	// writes has those of each key that may have had an effect, in the order of their calls. keys is sorted.
	writes map[string][]*Operation
	keys   []string
	// readValues has the contents that a get or a head has returned.
	readValues map[Value]bool
	// These are indexes of pages.
	syncedPages, firstPages []int
}

// CheckFeed returns the violations in the consecutive pages of one reader.
func CheckFeed(operations []Operation, pages []FeedPage) (violations []Violation) {
	checker := &feedChecker{pages: pages, deliveries: map[string][]delivery{}, writes: map[string][]*Operation{}, readValues: map[Value]bool{}}
	checker.indexPages()
	checker.indexWrites(operations)
	for _, key := range checker.keys {
		for _, write := range checker.selectCertainChanges(checker.writes[key]) {
			if !checker.isDelivered(key, write) {
				violations = append(violations, Violation{MissedChange, key, fmt.Sprintf("the feed lacks %v", write)})
			}
		}
	}
	step := len(checker.syncedPages)/maxCheckedStateCount + 1
	for index := len(checker.syncedPages) - 1; index >= 0; index -= step {
		violations = append(violations, checker.checkEvents(checker.syncedPages[index])...)
	}
	return violations
}

func (c *feedChecker) indexPages() {
	number := 0
	for pageIndex, page := range c.pages {
		if page.IsSynced {
			c.syncedPages = append(c.syncedPages, pageIndex)
		}
		if page.IsFirst {
			c.firstPages = append(c.firstPages, pageIndex)
		}
		for index, change := range page.Changes {
			number++
			c.deliveries[change.Slide] = append(c.deliveries[change.Slide], delivery{&page.Changes[index], pageIndex, number})
		}
	}
}

func (c *feedChecker) indexWrites(operations []Operation) {
	for index, operation := range operations {
		if (operation.Kind == Put || operation.Kind == Delete) && !isRejected(&operation) {
			c.writes[operation.Key] = append(c.writes[operation.Key], &operations[index])
		} else if (operation.Kind == Get || operation.Kind == Head) && operation.Outcome == OK {
			c.readValues[operation.Value] = true
		}
	}
	c.keys = slices.Sorted(maps.Keys(c.writes))
	for index, operation := range operations {
		if operation.Kind == DeletePrefix {
			for _, key := range selectPrefix(c.keys, operation.Key) {
				c.writes[key] = append(c.writes[key], &operations[index])
			}
		}
	}
	for _, writes := range c.writes {
		slices.SortStableFunc(writes, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	}
}

// selectCertainChanges returns the writes of one key during which it has changed: the acknowledged puts, and the
// acknowledged deletes that began while it existed. A put that no read has seen may count as applied just before a
// concurrent delete. If the key was absent, neither then changes anything.
func (c *feedChecker) selectCertainChanges(writes []*Operation) (changes []*Operation) {
	lastDeleteReturn, lastKeyDeleteReturn := time.Duration(0), time.Duration(-1)
	var existingPut *Operation
	for index, write := range writes {
		isCertain := existingPut != nil && existingPut.Return < write.Call
		switch write.Kind {
		case Put:
			isCertain = c.readValues[write.Value] || lastKeyDeleteReturn < write.Call && !hasDeleteCalledBy(writes[index:], write.Return)
		case Delete:
			lastKeyDeleteReturn = max(lastKeyDeleteReturn, write.Return)
		}
		if write.Outcome == OK && isCertain {
			changes = append(changes, write)
		}
		if write.Kind != Put {
			existingPut, lastDeleteReturn = nil, max(lastDeleteReturn, write.Return)
		} else if write.Outcome == OK && write.Call > lastDeleteReturn {
			existingPut = cmp.Or(existingPut, write)
		}
	}
	return changes
}

// hasDeleteCalledBy takes writes in the order of their calls.
func hasDeleteCalledBy(writes []*Operation, end time.Duration) bool {
	count := sort.Search(len(writes), func(index int) bool { return writes[index].Call > end })
	return slices.ContainsFunc(writes[:count], func(write *Operation) bool { return write.Kind == Delete })
}

// isDelivered is also true if no synced page follows write, or if the reader has started again after its call.
func (c *feedChecker) isDelivered(key string, write *Operation) bool {
	first := sort.Search(len(c.pages), func(index int) bool { return c.pages[index].Return >= write.Call })
	synced := sort.Search(len(c.syncedPages), func(index int) bool { return c.pages[c.syncedPages[index]].Call > write.Return })
	if synced == len(c.syncedPages) || c.findFirstPage(c.syncedPages[synced]) >= first {
		return true
	}
	return slices.ContainsFunc(listDirectories(key), func(directory string) bool {
		deliveries := c.selectDeliveries(directory, first, c.syncedPages[synced])
		return slices.ContainsFunc(deliveries, func(found delivery) bool { return found.covers(key) })
	})
}

// findFirstPage returns the last page without a cursor, up to pageIndex.
func (c *feedChecker) findFirstPage(pageIndex int) int {
	return c.firstPages[sort.SearchInts(c.firstPages, pageIndex+1)-1]
}

// selectDeliveries returns those of directory in the pages from first through last.
func (c *feedChecker) selectDeliveries(directory string, first, last int) []delivery {
	deliveries := c.deliveries[directory]
	search := func(pageIndex int) int {
		return sort.Search(len(deliveries), func(index int) bool { return deliveries[index].pageIndex >= pageIndex })
	}
	return deliveries[search(first):search(last+1)]
}

// listDirectories returns the directories that name is in, from the empty one on. A directory is in itself.
func listDirectories(name string) []string {
	directories := []string{""}
	for index := range len(name) {
		if name[index] == '/' {
			directories = append(directories, name[:index+1])
		}
	}
	return directories
}

// getSlide returns the directory of key without its trailing coordinates, but at least its first directory.
func getSlide(key string) string {
	directories := listDirectories(key)
	last := len(directories) - 1
	for ; last > 1; last-- {
		name := directories[last][len(directories[last-1]):]
		if name != "c/" && (name == "/" || len(name) > len("0000/") || strings.TrimLeft(name, "0123456789") != "/") {
			break
		}
	}
	return directories[last]
}
