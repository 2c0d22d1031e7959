package shard

import (
	"cmp"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/sequencer"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// keyScan visits the keys that have one prefix within one run of adjacent routing keys.
type keyScan struct {
	// base is the part of each routing key before the key.
	base   tile.RoutingKey
	prefix string
	from   string
}

func newTileScan(bucket string, selection protocol.Selection) keyScan {
	scan := keyScan{base: tile.NewPositionKey(bucket, selection.LocalityPrefix, ""), prefix: selection.Prefix, from: selection.From}
	if strings.HasPrefix(selection.LocalityPrefix, selection.Prefix) {
		scan.prefix = selection.LocalityPrefix
	}
	return scan
}

// scanKeys calls visit for each key of scan in this shard, with the index positioned at it. visit
// returns the least key to continue from, or "" for the next key, or isFull to stop before this key.
func scanKeys(source tileindex.Scanner, sender caller, scan keyScan, visit func(index *tileindex.Reader, key string) (skipTo string, isFull bool)) (protocol.Cursor, error) {
	var cursor protocol.Cursor
	keys := tile.Range{Start: scan.base + tile.RoutingKey(max(scan.prefix, scan.from)), End: tile.GetPrefixEnd(scan.base + tile.RoutingKey(scan.prefix))}
	if keys.Start >= keys.End {
		return cursor, nil
	}
	if sender.keys.End != "" && sender.keys.End < keys.End {
		keys.End = sender.keys.End
		cursor = protocol.Cursor{HasMore: true, From: string(keys.End[len(scan.base):])}
	}
	err := source.Scan(keys, func(index *tileindex.Reader) {
		for isValid := true; isValid; {
			key := string(index.GetKey()[len(scan.base):])
			skipTo, isFull := visit(index, key)
			switch {
			case isFull:
				cursor = protocol.Cursor{HasMore: true, From: key}
				return
			case skipTo == "":
				isValid = index.Next()
			default:
				isValid = index.Seek(scan.base + tile.RoutingKey(skipTo))
				if cursor.HasMore {
					cursor.From = max(cursor.From, skipTo)
				}
			}
		}
	})
	return cursor, err
}

// scan returns one page for each selection of request.
func (r *tileReader) scan(sender caller, request *protocol.ScanRequest) (codec.Encodable, error) {
	for _, selection := range request.Selections {
		if err := sender.checkPrefixAccess(clustermap.VerbList, request.Bucket, selection.Prefix, selection.GetStart(request.Bucket)); err != nil {
			return nil, err
		}
	}
	if err := checkBucketExists(r.term, sender.clusterMap, request.Bucket); err != nil {
		return nil, err
	}
	var pending sequencer.PendingWrites
	for _, selection := range request.Selections {
		pending = r.term.DatedWrites.AppendWritesOf(pending, tile.NewPositionKey(request.Bucket, selection.LocalityPrefix, selection.LocalityPrefix), true)
	}
	pending.Wait(r.term.Scheduler)
	response := &protocol.ScanResponse{Pages: make([]protocol.Page, len(request.Selections)), HasLocations: request.HasLocations}
	err := r.term.ReadInRange(sender.keys, func() error {
		var indexed []tileindex.Record
		err := r.term.Index.List(len(request.Selections), func(source tileindex.Scanner) error {
			return scanSelections(source, sender, request, response.Pages, &indexed)
		})
		if err != nil {
			return err
		}
		return r.completePages(sender, response.Pages, indexed)
	})
	if err == nil {
		r.cleanEmptyLocalities(request, response)
	}
	if request.ChecksStripes || request.HasLocations && (tile.IsInternalBucket(request.Bucket) || request.Bucket == tile.AuditBucket) {
		for _, page := range response.Pages {
			err = cmp.Or(err, r.jobs.MarkLostItems(page.Items))
		}
	}
	return response, err
}

// cleanEmptyLocalities has the catalog records of the localities that a listing has found empty removed
// now, because each would cost every later listing a scan. This includes those that a former leader has left behind.
func (r *tileReader) cleanEmptyLocalities(request *protocol.ScanRequest, response *protocol.ScanResponse) {
	var empty []tile.RoutingKey
	for index, selection := range request.Selections {
		isWhole := max(selection.Prefix, selection.From) <= selection.LocalityPrefix
		if page := response.Pages[index]; isWhole && len(page.Items) == 0 && !page.HasMore {
			empty = append(empty, selection.GetStart(request.Bucket))
		}
	}
	if len(empty) > 0 {
		r.catalog.NoteEmpty(empty)
		r.jobs.StartCatalogCleanup()
	}
}

// scanSelections sets one of pages for each selection. It appends the indexed tiles to indexed.
func scanSelections(
	source tileindex.Scanner, sender caller, request *protocol.ScanRequest, pages []protocol.Page, indexed *[]tileindex.Record,
) (err error) {
	remainingCount := protocol.MaxScanCount
	for index, selection := range request.Selections {
		scan := newTileScan(request.Bucket, selection)
		pages[index], err = scanPage(source, sender, scan, len(selection.Prefix), request.Delimiter, min(request.Limit, remainingCount), indexed)
		if err != nil {
			return err
		}
		remainingCount -= len(pages[index].Items)
	}
	return nil
}

// scanPage folds the keys that have delimiter after their first prefixLength bytes.
func scanPage(
	source tileindex.Scanner, sender caller, scan keyScan, prefixLength int, delimiter string, limit int,
	indexed *[]tileindex.Record,
) (page protocol.Page, err error) {
	page.Cursor, err = scanKeys(source, sender, scan, func(index *tileindex.Reader, key string) (string, bool) {
		if len(page.Items) >= limit {
			return "", true
		}
		if offset := strings.Index(key[prefixLength:], delimiter); delimiter != "" && offset >= 0 {
			commonPrefix := key[:prefixLength+offset+len(delimiter)]
			page.Items = append(page.Items, protocol.Item{Key: commonPrefix, IsCommonPrefix: true})
			if end := tile.GetPrefixEnd(commonPrefix); end != "" {
				return end, false
			}
			return afterAllKeys, false
		}
		entry := index.GetEntry()
		page.Items = append(page.Items, newItem(key, entry))
		if entry.IsIndexed() {
			page.Items[len(page.Items)-1].Offset = indexedItemOffset
			*indexed = append(*indexed, tileindex.Record{Key: index.GetKey(), Exists: true, Entry: entry})
		}
		return "", false
	})
	return page, err
}

func newItem(key string, entry tileindex.Entry) protocol.Item {
	item := protocol.Item{Key: key, Info: entry.Info}
	if entry.Location.IsSealed() {
		item.Segment, item.Offset = entry.Location.Segment, entry.Location.Offset
	} else if entry.IsLost() {
		item.Offset = protocol.LostOffset
	}
	return item
}
