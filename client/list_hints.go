package client

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/transport/protocol"
)

// listSample is a number of locality prefixes that a listing has scanned, and the items in them.
type listSample struct{ sourceCount, itemCount int }

// listHints remembers the listings whose last page came from many locality prefixes, as with one
// directory for each tile. Their next page then takes one catalog read and one round of scans, and
// need not find out again. A wrong hint affects only the cost.
type listHints [64]atomic.Pointer[listHint]

type listHint struct {
	listingHash uint64
	sample      listSample
}

func hashListing(bucket string, options *ListOptions) uint64 {
	return xxh3.HashStringSeed(options.Prefix, xxh3.HashStringSeed(options.Delimiter, xxh3.HashString(bucket)))
}

func (h *listHints) getSlot(listingHash uint64) *atomic.Pointer[listHint] {
	return &h[listingHash%uint64(len(h))]
}

// find returns the zero value if there is no hint.
func (h *listHints) find(listingHash uint64) listSample {
	if hint := h.getSlot(listingHash).Load(); hint != nil && hint.listingHash == listingHash {
		return hint.sample
	}
	return listSample{}
}

// record takes the items of a page, and the number of locality prefixes that were scanned for it.
func (h *listHints) record(listingHash uint64, items []protocol.Item, scannedCount int) {
	sample := listSample{itemCount: len(items)}
	if scannedCount >= minCatalogLimit {
		sample.sourceCount = countLocalityRuns(items)
	}
	if sample.sourceCount >= minCatalogLimit {
		h.getSlot(listingHash).Store(&listHint{listingHash, sample})
	} else if h.find(listingHash) != (listSample{}) {
		h.getSlot(listingHash).Store(nil)
	}
}

func countLocalityRuns(items []protocol.Item) (count int) {
	previous := ""
	for index := range items {
		if localityPrefix := tile.GetLocalityPrefix(items[index].Key); localityPrefix != previous {
			previous = localityPrefix
			count++
		}
	}
	return count
}
