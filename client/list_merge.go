package client

import (
	"cmp"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

const (
	// minCatalogLimit is about the number of records that cost as much as one more round trip.
	minCatalogLimit = 64
	// growthFactor multiplies the work on a source each time it turns out to need more.
	growthFactor = 4
)

// listMerge decides which scans one page of a listing needs. It does no I/O.
//
// The keys of different locality prefixes interleave, so each prefix is a source with a lower
// bound on its remaining items. The merge keeps the least Limit+1 items that it has seen, and is
// complete when no source and no unread part of the catalog has a bound below the last of them.
// Each round scans, in bound order, as many sources as are expected to fill the page. Estimates
// affect only the cost, never the result.
type listMerge struct {
	ListOptions
	// from is the least key that can be on the page.
	from    string
	items   []protocol.Item
	sources []*listSource

	catalog        protocol.Cursor
	hasReadCatalog bool
	// prefixesPerSource is the ratio in the last catalog page, or 0 if skipping ahead is cheaper.
	prefixesPerSource int
	// The sample of this page and the hint of an earlier one estimate the size of a source that is not scanned yet.
	sample, hint listSample
}

// listSource is one locality prefix, or all that fold into the same common prefix.
type listSource struct {
	bound      string
	selections []protocol.Selection
	itemCount  int
	isScanned  bool
	isAncestor bool
	// isFolded means that the only possible item is the common prefix bound. One tile proves it.
	isFolded bool
	// width is the number of selections that the next round scans.
	width int
	// catalog is where the locality prefixes of a folded source continue.
	catalog protocol.Cursor
}

// listRound is the next step: a catalog read if catalogLimit is positive, else scans of sources.
type listRound struct {
	catalogLimit int
	sources      []*listSource
	scanLimit    int
}

type listScan struct {
	selection protocol.Selection
	page      protocol.Page
}

func newListMerge(options ListOptions, hint listSample) *listMerge {
	merge := &listMerge{ListOptions: options, hint: hint}
	if hint.sourceCount > 0 {
		merge.prefixesPerSource = 1
	}
	startAfter := options.StartAfter[:min(len(options.StartAfter), tile.MaxStoredKeyLength)]
	switch commonPrefix, isFolded := merge.foldKey(startAfter); {
	case isFolded:
		merge.seekCatalog(tile.GetPrefixEnd(commonPrefix))
	case startAfter == "" || startAfter < options.Prefix:
		merge.catalog = protocol.Cursor{HasMore: true, From: options.Prefix}
	case len(startAfter) == tile.MaxStoredKeyLength:
		merge.seekCatalog(tile.GetPrefixEnd(startAfter))
	default:
		merge.seekCatalog(startAfter + "\x00")
	}
	merge.from = merge.catalog.From
	return merge
}

// seekCatalog moves the catalog cursor to from, which is above Prefix, or empty for the end.
func (m *listMerge) seekCatalog(from string) {
	m.catalog = protocol.Cursor{HasMore: from != "" && strings.HasPrefix(from, m.Prefix), From: from}
}

// foldKey returns the common prefix of key and true, or key and false if it has none.
func (m *listMerge) foldKey(key string) (string, bool) {
	if rest, hasPrefix := strings.CutPrefix(key, m.Prefix); hasPrefix && m.Delimiter != "" {
		if index := strings.Index(rest, m.Delimiter); index >= 0 {
			return key[:len(m.Prefix)+index+len(m.Delimiter)], true
		}
	}
	return key, false
}

// getBound returns the least item that the keys from the given one on can produce.
func (m *listMerge) getBound(from string) string {
	bound, _ := m.foldKey(from)
	return bound
}

func (m *listMerge) canChangePage(bound string) bool {
	return len(m.items) <= m.Limit || bound < m.items[m.Limit].Key
}

func (m *listMerge) newSelection(localityPrefix string) protocol.Selection {
	selection := protocol.Selection{LocalityPrefix: localityPrefix, Prefix: m.Prefix}
	if m.from > localityPrefix {
		selection.From = m.from
	}
	return selection
}

func (m *listMerge) addCatalogPage(page protocol.CatalogResponse) {
	// The ancestors of a later page are ancestors of from, or were in an earlier page.
	if !m.hasReadCatalog {
		for _, ancestor := range page.Ancestors {
			selections := []protocol.Selection{m.newSelection(ancestor)}
			m.sources = append(m.sources, &listSource{bound: m.getBound(m.from), selections: selections, isAncestor: true, width: 1})
		}
	}
	m.hasReadCatalog, m.catalog = true, page.Cursor
	var last *listSource
	sourceCount := 0
	for _, localityPrefix := range page.Prefixes {
		if bound, isFolded := m.foldKey(localityPrefix); last == nil || bound != last.bound {
			last = &listSource{bound: bound, isFolded: isFolded, width: 1}
			m.sources, sourceCount = append(m.sources, last), sourceCount+1
		}
		last.selections = append(last.selections, m.newSelection(localityPrefix))
	}
	if last == nil {
		return
	}
	if last.isFolded && page.HasMore && strings.HasPrefix(page.From, last.bound) {
		last.catalog = page.Cursor
		m.seekCatalog(tile.GetPrefixEnd(last.bound))
	}
	if m.prefixesPerSource = len(page.Prefixes) / sourceCount; m.prefixesPerSource >= minCatalogLimit {
		m.prefixesPerSource = 0
	}
}

func (m *listMerge) planRound() listRound {
	m.sources = slices.DeleteFunc(m.sources, func(source *listSource) bool {
		return (len(source.selections) == 0 && !source.catalog.HasMore) || !m.canChangePage(source.bound)
	})
	slices.SortStableFunc(m.sources, func(a, b *listSource) int { return cmp.Compare(a.bound, b.bound) })
	isCatalogOpen := m.catalog.HasMore && m.canChangePage(m.getBound(m.catalog.From))
	missingCount := float64(m.countMissingItems())
	unscannedSize := missingCount
	sampledCount := m.sample.sourceCount + m.hint.sourceCount
	if sampledCount > 0 {
		unscannedSize = float64(max(m.sample.itemCount+m.hint.itemCount, 1)) / float64(sampledCount)
		// A run of emptied localities says nothing of those after it, so a round at most doubles the sample.
		unscannedSize = max(unscannedSize, min(1, missingCount/float64(sampledCount)))
	}
	var expectedCount float64
	sourceCount, unfoldedCount := 0, 0
	for index, source := range m.sources {
		isTied := index > 0 && source.bound == m.sources[index-1].bound
		if (expectedCount >= missingCount && !isTied) || index == protocol.MaxScanCount {
			break
		}
		sourceCount++
		switch {
		case source.isFolded:
			expectedCount++
			continue
		case source.isScanned:
			expectedCount += float64(growthFactor * max(source.itemCount, 1))
		case source.isAncestor && m.hint.sourceCount > 0: // The previous page has probably exhausted it.
		default:
			expectedCount += unscannedSize
		}
		if !source.isAncestor {
			unfoldedCount++
		}
	}
	if isCatalogOpen && expectedCount < missingCount && sourceCount < protocol.MaxScanCount {
		missingSourceCount := missingCount - expectedCount
		if sampledCount > 0 {
			missingSourceCount /= unscannedSize
		}
		limit := (missingSourceCount + 1) * float64(m.prefixesPerSource)
		return listRound{catalogLimit: int(min(max(limit, minCatalogLimit), protocol.MaxScanCount))}
	}
	// The round fetches at most about twice the missing items, however large its sources are.
	scanLimit := min(missingCount, 2*missingCount/float64(max(unfoldedCount, 1))+1, protocol.MaxScanCount)
	return listRound{sources: m.sources[:sourceCount], scanLimit: int(scanLimit)}
}

// countMissingItems returns how many of the Limit+1 items are not final yet, but at least 1.
func (m *listMerge) countMissingItems() int {
	finalCount := len(m.items)
	countUpTo := func(bound string) int {
		count, _ := slices.BinarySearchFunc(m.items, bound, func(item protocol.Item, key string) int { return cmp.Compare(item.Key, key) })
		return count
	}
	if len(m.sources) > 0 {
		finalCount = countUpTo(m.sources[0].bound)
	}
	if m.catalog.HasMore {
		finalCount = min(finalCount, countUpTo(m.getBound(m.catalog.From)))
	}
	return max(m.Limit+1-finalCount, 1)
}

func (s *listSource) getScanCount() int { return min(s.width, len(s.selections)) }

func (m *listMerge) listScans(sources []*listSource) []listScan {
	scans := make([]listScan, 0, len(sources))
	for _, source := range sources {
		for _, selection := range source.selections[:source.getScanCount()] {
			scans = append(scans, listScan{selection: selection})
		}
	}
	return scans
}

// addPages merges the completed result of listScans(sources).
func (m *listMerge) addPages(sources []*listSource, scans []listScan) {
	m.items = slices.Grow(m.items, len(scans))
	for _, source := range sources {
		scanCount := source.getScanCount()
		m.advanceSource(source, scans[:scanCount])
		scans = scans[scanCount:]
	}
	slices.SortFunc(m.items, func(a, b protocol.Item) int { return cmp.Compare(a.Key, b.Key) })
	m.items = slices.CompactFunc(m.items, func(a, b protocol.Item) bool { return a.Key == b.Key })
	m.items = m.items[:min(len(m.items), m.Limit+1)]
}

func (m *listMerge) advanceSource(source *listSource, scans []listScan) {
	var unfinished []protocol.Selection
	for _, scan := range scans {
		m.items = append(m.items, scan.page.Items...)
		source.itemCount += len(scan.page.Items)
		if scan.page.HasMore {
			scan.selection.From = max(scan.selection.From, scan.page.From)
			unfinished = append(unfinished, scan.selection)
		}
	}
	source.selections = append(unfinished, source.selections[len(scans):]...)
	switch {
	case source.isFolded && source.itemCount > 0:
		source.selections, source.catalog = nil, protocol.Cursor{}
	case source.isFolded:
		source.width = min(growthFactor*source.width, protocol.MaxScanCount)
	case len(source.selections) > 0:
		source.bound = m.getBound(source.selections[0].From)
	}
	if !source.isFolded && !source.isAncestor && !source.isScanned {
		m.sample.sourceCount++
		m.sample.itemCount += source.itemCount
	}
	source.isScanned = true
}
