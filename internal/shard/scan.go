package shard

import (
	"errors"
	"strings"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/tile"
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
func (l *leader) scanKeys(sender caller, scan keyScan, visit func(index *indexReader, key string) (skipTo string, isFull bool)) (protocol.Cursor, error) {
	var cursor protocol.Cursor
	keys := tile.Range{Start: scan.base + tile.RoutingKey(max(scan.prefix, scan.from)), End: tile.GetPrefixEnd(scan.base + tile.RoutingKey(scan.prefix))}
	if keys.Start >= keys.End {
		return cursor, nil
	}
	if sender.keys.End != "" && sender.keys.End < keys.End {
		keys.End = sender.keys.End
		cursor = protocol.Cursor{HasMore: true, From: string(keys.End[len(scan.base):])}
	}
	err := l.readIndex(keys, func(index *indexReader) {
		for isValid := index.seek(keys.Start); isValid; {
			key := string(index.getKey()[len(scan.base):])
			skipTo, isFull := visit(index, key)
			switch {
			case isFull:
				cursor = protocol.Cursor{HasMore: true, From: key}
				return
			case skipTo == "":
				isValid = index.iterator.Next()
			default:
				isValid = index.seek(scan.base + tile.RoutingKey(skipTo))
				if cursor.HasMore {
					cursor.From = max(cursor.From, skipTo)
				}
			}
		}
	})
	return cursor, err
}

// scan serves protocol.MethodScan.
func (l *leader) scan(sender caller, request *protocol.ScanRequest) (encodable, error) {
	for _, selection := range request.Selections {
		if err := sender.checkPrefixAccess(clustermap.VerbList, request.Bucket, selection.Prefix, selection.GetStart(request.Bucket)); err != nil {
			return nil, err
		}
	}
	response := &protocol.ScanResponse{Pages: make([]protocol.Page, len(request.Selections)), HasLocations: request.HasLocations}
	return response, l.readForCaller(sender, func() (err error) {
		remainingCount := protocol.MaxScanCount
		for index, selection := range request.Selections {
			if response.Pages[index], err = l.scanSelection(sender, request, selection, min(request.Limit, remainingCount)); err != nil {
				return err
			}
			remainingCount -= len(response.Pages[index].Items)
		}
		return nil
	})
}

func (l *leader) scanSelection(sender caller, request *protocol.ScanRequest, selection protocol.Selection, limit int) (page protocol.Page, err error) {
	scan := newTileScan(request.Bucket, selection)
	page.Cursor, err = l.scanKeys(sender, scan, func(index *indexReader, key string) (string, bool) {
		if len(page.Items) >= limit {
			return "", true
		}
		if offset := strings.Index(key[len(selection.Prefix):], request.Delimiter); request.Delimiter != "" && offset >= 0 {
			commonPrefix := key[:len(selection.Prefix)+offset+len(request.Delimiter)]
			page.Items = append(page.Items, protocol.Item{Key: commonPrefix, IsCommonPrefix: true})
			if end := tile.GetPrefixEnd(commonPrefix); end != "" {
				return end, false
			}
			return strings.Repeat("\xff", tile.MaxKeyLength+1), false
		}
		entry := index.decodeEntry(index.iterator.Value())
		item := protocol.Item{Key: key, Info: entry.info}
		if entry.location.isSealed() {
			item.Segment, item.Offset = entry.location.segment, entry.location.offset
		}
		page.Items = append(page.Items, item)
		return "", false
	})
	if len(page.Items) == 0 && !page.HasMore {
		// This removes the catalog records that a former leader has left behind.
		l.catalog.noteShrunk([]tile.RoutingKey{scan.base + tile.RoutingKey(selection.LocalityPrefix)}, l.now())
	}
	return page, err
}

// deletePrefix serves protocol.MethodDeletePrefix.
func (l *leader) deletePrefix(sender caller, request *protocol.DeletePrefixRequest) (encodable, error) {
	checked := &guard{id: request.ID, fence: request.Fence}
	response, err := l.deleteNextSlice(sender, request, checked)
	if err == nil {
		l.proposer.reservations.release(checked)
		l.paceDeletes(response.DeletedCount)
		return response, nil
	}
	result, err := l.proposer.refuse(checked, err)
	if errors.Is(err, errStaleFence) {
		l.proposer.reservations.reserve(l.service.Scheduler, checked, l.proposer.countRefusals(checked))
	} else {
		l.proposer.reservations.release(checked)
	}
	return describeEarlierDelete(request, result), err
}

// describeEarlierDelete repeats the cursor, because the slice of an earlier attempt is not known.
func describeEarlierDelete(request *protocol.DeletePrefixRequest, result writeResult) *protocol.DeletePrefixResponse {
	return &protocol.DeletePrefixResponse{DeletedCount: result.deletedCount, Cursor: protocol.Cursor{HasMore: true, From: request.From}}
}

func (l *leader) deleteNextSlice(sender caller, request *protocol.DeletePrefixRequest, checked *guard) (*protocol.DeletePrefixResponse, error) {
	if err := sender.checkPrefixAccess(clustermap.VerbDelete, request.Bucket, request.Prefix, request.GetStart(request.Bucket)); err != nil {
		return nil, err
	}
	if isUnverifiedExpiry(sender, request) {
		now, err := l.readClusterTime()
		if err != nil {
			return nil, err
		}
		request.ModifiedBefore = limitExpiry(request, sender.clusterMap.Buckets[request.Bucket].Lifecycle, now)
	}
	scan := newTileScan(request.Bucket, request.Selection)
	// One of the two prefixes starts with the other.
	checked.deletedPrefix = scan.base + tile.RoutingKey(max(request.Prefix, request.LocalityPrefix))
	l.proposer.reservations.beginAttempt(l.service.Scheduler, checked)
	// A late put is newer than ModifiedBefore. Only this shard's first slice needs to fence it.
	if request.ModifiedBefore == 0 && (request.From == "" || request.GetStart(request.Bucket) == sender.keys.Start) {
		l.proposer.fenceLocalities(scan.base + tile.RoutingKey(request.LocalityPrefix))
	}
	slice := newDeleteSlice(request.ModifiedBefore)
	var cursor protocol.Cursor
	err := l.readForCaller(sender, func() (err error) {
		cursor, err = l.collectDeletes(sender, scan, &slice, slice.isFull)
		return err
	})
	if err != nil {
		return nil, err
	}
	result, isDuplicate, err := l.commitDeletes(request.Bucket, &slice, checked)
	if isDuplicate {
		return describeEarlierDelete(request, result), err
	}
	return &protocol.DeletePrefixResponse{DeletedCount: result.deletedCount, Cursor: cursor, OldestKeptAt: slice.oldestKeptAt}, err
}
