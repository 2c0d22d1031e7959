package protocol

import (
	"math"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/chunkstore"
)

// MaxScanCount limits the scans of one request, and the items of one response.
const MaxScanCount = 4096

// Selection is the tiles of one locality prefix whose keys start with Prefix and are at least From.
type Selection struct {
	LocalityPrefix string
	Prefix         string
	From           string
}

// GetStart returns the least routing key of the selection. Its shard serves the request.
func (s *Selection) GetStart(bucket string) tile.RoutingKey {
	return tile.NewPositionKey(bucket, s.LocalityPrefix, max(s.LocalityPrefix, s.Prefix, s.From))
}

func (s *Selection) append(buffer []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(buffer, s.LocalityPrefix), s.Prefix), s.From)
}

func readSelection(reader *wire.Reader) Selection {
	return Selection{LocalityPrefix: reader.Text(), Prefix: reader.Text(), From: reader.Text()}
}

// ScanRequest lists selections that start in one shard.
type ScanRequest struct {
	Bucket string
	// Delimiter, if not empty, folds the keys that contain it after the selection's Prefix into
	// one item for each common prefix.
	Delimiter string
	// Limit is the most items for each selection.
	Limit      int
	Selections []Selection
	// HasLocations requests the Segment and Offset of each item. It is a trailing byte.
	HasLocations bool
	// ChecksStripes needs HasLocations, and feature level 3. It makes Item.IsLost and Item.IsUnavailable cover the
	// stripes that lack chunks, as they always do in an internal bucket. The trailing byte is then 2.
	ChecksStripes bool
	// Upload needs HasLocations.
	Upload UploadQuery
}

// The values of a ScanRequest's trailing byte.
const (
	scanHasLocations = 1 + iota
	scanChecksStripes
)

// Encode returns the request's slices.
func (r *ScanRequest) Encode() [][]byte {
	size := 16 + len(r.Bucket) + len(r.Delimiter)
	for _, selection := range r.Selections {
		size += 6 + len(selection.LocalityPrefix) + len(selection.Prefix) + len(selection.From)
	}
	buffer := wire.AppendUvarint(wire.AppendBytes(wire.AppendBytes(make([]byte, 0, size), r.Bucket), r.Delimiter), r.Limit)
	buffer = wire.AppendUvarint(buffer, len(r.Selections))
	for index := range r.Selections {
		buffer = r.Selections[index].append(buffer)
	}
	if r.ChecksStripes {
		buffer = r.Upload.append(append(buffer, scanChecksStripes))
	} else if r.HasLocations {
		buffer = r.Upload.append(append(buffer, scanHasLocations))
	}
	return [][]byte{buffer}
}

// Decode reads what Encode wrote.
func (r *ScanRequest) Decode(reader *wire.Reader) {
	r.Bucket, r.Delimiter, r.Limit = reader.Text(), reader.Text(), reader.Int(MaxScanCount)
	r.Selections = make([]Selection, reader.Int(min(MaxScanCount, reader.Len())))
	for index := range r.Selections {
		r.Selections[index] = readSelection(reader)
	}
	detail := 0
	if reader.Len() > 0 {
		detail = reader.Int(scanChecksStripes)
	}
	r.HasLocations, r.ChecksStripes = detail >= scanHasLocations, detail == scanChecksStripes
	if r.HasLocations {
		r.Upload = readUploadQuery(reader)
	}
}

// Item is a tile, or a common prefix that has at least one tile.
type Item struct {
	Key            string
	IsCommonPrefix bool
	Info           tile.Info
	// Segment and Offset are the location of a sealed tile. They are zero for any other item, except for LostOffset and UnavailableOffset.
	Segment chunkstore.SegmentID
	Offset  int
}

// LostOffset is the Item.Offset of a tile without a segment whose content a forced recovery has lost.
const LostOffset = 1

// UnavailableOffset is the same for a piece that too few nodes confirm now. An earlier client ignores it.
const UnavailableOffset = 2

// IsUnavailable needs ScanRequest.HasLocations.
func (i *Item) IsUnavailable() bool {
	return i.Segment == chunkstore.SegmentID{} && i.Offset == UnavailableOffset
}

// IsLost needs ScanRequest.HasLocations.
func (i *Item) IsLost() bool { return i.Segment == chunkstore.SegmentID{} && i.Offset == LostOffset }

// Cursor says where a partial result continues, possibly in another shard.
type Cursor struct {
	HasMore bool
	// From is the next request's From.
	From string
}

func (c Cursor) append(buffer []byte) []byte {
	return wire.AppendBytes(wire.AppendBool(buffer, c.HasMore), c.From)
}

func readCursor(reader *wire.Reader) Cursor {
	return Cursor{HasMore: reader.Bool(), From: reader.Text()}
}

// Page is the first items of one selection, in byte order. It may be short or empty and still
// have more.
type Page struct {
	Items []Item
	Cursor
}

// ScanResponse has one page for each selection.
type ScanResponse struct {
	Pages []Page
	// HasLocations means that the Segment and Offset of every item follow the pages.
	HasLocations bool
	// Upload needs HasLocations.
	Upload UploadState
}

// Encode returns the response's slices.
func (r *ScanResponse) Encode() [][]byte {
	buffer := wire.AppendUvarint(nil, len(r.Pages))
	previous := ""
	for _, page := range r.Pages {
		buffer = wire.AppendUvarint(page.append(buffer), len(page.Items))
		for index := range page.Items {
			item := &page.Items[index]
			buffer, previous = wire.AppendBool(wire.AppendKey(buffer, previous, item.Key), item.IsCommonPrefix), item.Key
			if !item.IsCommonPrefix {
				buffer = item.Info.Append(buffer)
			}
		}
	}
	if r.HasLocations {
		buffer = wire.AppendBool(buffer, true)
		r.visitItems(func(item *Item) { buffer = wire.AppendUvarint(item.Segment.Append(buffer), item.Offset) })
		buffer = r.Upload.append(buffer)
	}
	return [][]byte{buffer}
}

func (r *ScanResponse) visitItems(visit func(*Item)) {
	for _, page := range r.Pages {
		for index := range page.Items {
			visit(&page.Items[index])
		}
	}
}

// Decode reads what Encode wrote.
func (r *ScanResponse) Decode(reader *wire.Reader) {
	r.Pages = make([]Page, reader.Int(MaxScanCount))
	previous := ""
	for pageIndex := range r.Pages {
		page := &r.Pages[pageIndex]
		page.Cursor = readCursor(reader)
		page.Items = make([]Item, reader.Int(min(MaxScanCount, reader.Len())))
		for index := range page.Items {
			item := &page.Items[index]
			item.Key, item.IsCommonPrefix = reader.Key(previous), reader.Bool()
			if previous = item.Key; !item.IsCommonPrefix {
				item.Info = tile.ReadInfo(reader)
			}
		}
	}
	r.HasLocations = reader.Len() > 0 && reader.Bool()
	if r.HasLocations {
		r.visitItems(func(item *Item) {
			item.Segment, item.Offset = chunkstore.ReadSegmentID(reader), reader.Int(math.MaxInt)
		})
		r.Upload = readUploadState(reader)
	}
}

// CatalogRequest lists the locality prefixes of a bucket that start with Prefix and are at least
// From. It goes to the shard of tile.NewCatalogKey(Bucket, max(Prefix, From)).
//
// The catalog has every locality prefix that has a tile, and may have empty ones. It does not
// return the proper prefixes of max(Prefix, From), which can also hold matching tiles: see
// ListAncestors.
type CatalogRequest struct {
	Bucket string
	Prefix string
	From   string
	Limit  int
	// IsForDelete fences the delayed puts to the localities that the response lacks.
	IsForDelete bool
}

// Encode returns the request's slices.
func (r *CatalogRequest) Encode() [][]byte {
	buffer := wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(nil, r.Bucket), r.Prefix), r.From)
	return [][]byte{wire.AppendBool(wire.AppendUvarint(buffer, r.Limit), r.IsForDelete)}
}

// Decode reads what Encode wrote.
func (r *CatalogRequest) Decode(reader *wire.Reader) {
	r.Bucket, r.Prefix, r.From = reader.Text(), reader.Text(), reader.Text()
	r.Limit, r.IsForDelete = reader.Int(MaxScanCount), reader.Bool()
}

// ListAncestors returns the proper prefixes of key that can be locality prefixes, shortest first.
func ListAncestors(key string) []string {
	var ancestors []string
	for length := range len(key) {
		if prefix := key[:length]; tile.GetLocalityPrefix(prefix) == prefix {
			ancestors = append(ancestors, prefix)
		}
	}
	return ancestors
}

// CatalogResponse is locality prefixes in byte order.
type CatalogResponse struct {
	// Ancestors is those of ListAncestors(max(Prefix, From)) that are in the catalog, or whose
	// record would be in another shard.
	Ancestors []string
	Prefixes  []string
	Cursor
}

// Encode returns the response's slices.
func (r *CatalogResponse) Encode() [][]byte {
	return [][]byte{r.append(appendKeys(appendKeys(nil, r.Ancestors), r.Prefixes))}
}

// Decode reads what Encode wrote.
func (r *CatalogResponse) Decode(reader *wire.Reader) {
	r.Ancestors, r.Prefixes, r.Cursor = readKeys(reader, MaxScanCount), readKeys(reader, MaxScanCount), readCursor(reader)
}
