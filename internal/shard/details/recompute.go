package details

import (
	"cmp"
	"crypto/md5"
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
)

// LossCheck reports what an indexed tile has lost permanently.
type LossCheck func(*tileindex.Entry) (areDetailsLost, isContentLost bool)

// Recompute expands the indexed tiles among keys. If the details of one are lost, it computes the checksum and the MD5 from
// the content, and counts the tile. Such a tile loses its attributes, and gets the upper bound of its time. If its content
// is lost too, it gets tile.LostMD5, so that it can be looked up and replaced like any other unreadable tile. It first passes
// the tiles whose details are unreadable to recordLoss.
func (s *Source) Recompute(keys []tile.RoutingKey, checkLoss LossCheck, recordLoss func([]*tileindex.Record) error) (count int, err error) {
	defer s.PinKeys(keys)()
	records, err := s.Expand(keys, Access{Cause: device.CauseRepair})
	if !errors.Is(err, ErrUnreadable) {
		return 0, err
	}
	lost := selectIndexed(records)
	if err := recordLoss(lost); err != nil {
		return 0, err
	}
	slices.SortFunc(lost, func(a, b *tileindex.Record) int {
		first, second := a.Entry.Location, b.Entry.Location
		return cmp.Or(state.CompareSegmentIDs(first.Segment, second.Segment), first.Offset-second.Offset)
	})
	chunks := chunkReader{stripes: s.term.Stripes}
	for _, record := range lost {
		if err := s.term.Sleep(0); err != nil {
			return 0, err
		}
		areDetailsLost, isContentLost := checkLoss(&record.Entry)
		if !areDetailsLost {
			continue
		}
		location, info := record.Entry.Location, record.Entry.Info
		if content, isIntact := chunks.readRange(s.findLayout(location.Segment), location.Offset, info.Size); isIntact {
			info.Checksum, info.MD5 = wire.Checksum(content), md5.Sum(content)
			record.Entry = tileindex.Entry{Location: location, Info: info}
			count++
		} else if isContentLost {
			info.MD5 = tile.LostMD5
			record.Entry = tileindex.Entry{Location: location, Info: info}
		}
	}
	return count, s.CommitEntries(lost)
}

// chunkReader verifies content by the checksums that a layout has of its whole chunks. It keeps the last chunk.
type chunkReader struct {
	stripes stripe.Store
	last    stripe.TileRead
}

// readRange takes a nil layout for a segment whose record is unreadable.
func (r *chunkReader) readRange(layout *segment.Layout, offset, size int) (content []byte, isIntact bool) {
	for layout != nil && len(content) < size {
		chunk := r.readChunk(layout, (offset+len(content))/layout.ChunkDataSize)
		if chunk == nil {
			return nil, false
		}
		chunk = chunk[(offset+len(content))%layout.ChunkDataSize:]
		content = append(content, chunk[:min(len(chunk), size-len(content))]...)
	}
	return content, len(content) == size
}

// readChunk returns nil if the data chunk at position can be neither read nor decoded.
func (r *chunkReader) readChunk(layout *segment.Layout, position int) []byte {
	offset := position * layout.ChunkDataSize
	if r.last.Layout == nil || r.last.Layout.ID != layout.ID || r.last.Offset != offset {
		reads := []stripe.TileRead{{Layout: layout, Offset: offset, Size: layout.ChunkDataSize, Checksum: layout.Chunks[position].Checksum}}
		r.stripes.ReadBackground(reads, device.CauseRepair)
		r.last = reads[0]
	}
	return r.last.Data
}
