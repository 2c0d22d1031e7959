package tileindex

import (
	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
)

// maxHashedTileCount is the largest slide with a record of its own whose version is a hash of its entries. It exceeds the
// size at which a slide gets that record, so that the version stays the same then.
const maxHashedTileCount = 1024

// SlideContent sums up the tiles of a slide in one shard.
type SlideContent struct {
	// TileCount includes the marker.
	TileCount int64 `cbor:"1,keyasint,omitempty"`
	HasMarker bool  `cbor:"2,keyasint,omitempty"`
	// Version differs after each change of a tile. It may also differ after a split, or once the tiles are indexed.
	Version uint64 `cbor:"3,keyasint,omitempty"`
}

// ReadSlideContent describes the tiles of slide in keys, in any phase of the slide records. isCounted is as in DescribePart.
func (x Index) ReadSlideContent(slide tile.RoutingKey, keys tile.Range, isCounted bool) (content SlideContent, isComplete bool, err error) {
	err = x.readSlidesInAnyPhase(keys, func(reader *SlideReader) {
		var record *Slide
		if reader.header.Phase == SlidesKnown {
			record = reader.store.findSlide(slide)
		}
		isComplete = record != nil && record.IsComplete()
		reader.ReadEntries(keys, func(entries *Reader) {
			if record != nil && isCounted && record.TileCount > maxHashedTileCount {
				content.TileCount = record.TileCount
				content.Version = xxh3.Hash(wire.AppendUvarint(record.LastChange.Append(nil), record.ChangedAt))
			} else {
				content = hashEntries(entries, keys.Start)
			}
			marker := slide + tile.CompletionMarker
			content.HasMarker = keys.Contains(marker) && entries.Seek(marker) && entries.GetKey() == marker
		})
	})
	return content, isComplete, err
}

func hashEntries(entries *Reader, start tile.RoutingKey) (content SlideContent) {
	var buffer []byte
	for isValid := entries.Seek(start); isValid; isValid = entries.Next() {
		entry := entries.GetEntry()
		buffer = entry.Info.Append(wire.AppendBytes(buffer[:0], entries.GetKey()))
		content.TileCount, content.Version = content.TileCount+1, xxh3.HashSeed(buffer, content.Version)
	}
	return content
}

// FindChangeTime returns an upper bound of the History.ChangedAt of slide, which needs no record. It is 0 while the slides are unknown.
// Unless hasRecord, the changes of other slides raise it too.
func (x Index) FindChangeTime(slide tile.RoutingKey) (changedAt int64, hasRecord bool, err error) {
	keys := GetLocalityRange(slide)
	err = x.ReadSlides(keys, func(reader *SlideReader) {
		record := reader.store.findSlide(slide)
		if hasRecord = record != nil; !hasRecord {
			record, _ = reader.GetSlide(slide.GetLocality())
		}
		changedAt = record.getHistory(keys).ChangedAt
	})
	return changedAt, hasRecord, ignoreUnknownSlides(err)
}
