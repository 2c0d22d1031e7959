package tileindex

import (
	"iter"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/transport/protocol"
)

// ExportedRecord is the state of one index record, as a split sends it to a child.
type ExportedRecord struct {
	Key    tile.RoutingKey
	Exists bool
	// Entry is the value of a tile, and Generation that of a catalog record.
	Entry      Entry
	Generation codec.CatalogGeneration
	Version    Version
}

// Export is a slice of a shard's index.
type Export struct {
	Records []ExportedRecord
	// Blocks precedes all Records of its keys in a split.
	Blocks []*LoadedBlock
	// slides is nil unless the slide records are known.
	slides *exportedSlides
}

// One of these starts the encoding of an Export that IsVersioned.
const exportVersion, blockExportVersion = 1, 2

// IsVersioned reports that the export has the encoding of feature level 3. The earlier one has no version.
func (e *Export) IsVersioned() bool { return e.slides != nil }

// ExportLimits bounds an Export of more than one record.
type ExportLimits struct {
	// Bytes counts keys, attributes and the contents of staged tiles. Slide records may repeat each key.
	Bytes        int
	SegmentCount int
}

// Export returns the current records of as many of keys as fit limits. Those of indexed tiles cannot be encoded.
func (x Index) Export(keys []tile.RoutingKey, limits ExportLimits) (exported Export, err error) {
	size, segments := 0, map[chunkstore.SegmentID]struct{}{}
	err = x.Read(AllKeys, func(index *Reader) {
		for _, key := range keys {
			read := ReadRecord(index, key)
			size += len(key) + len(read.Entry.Info.Attributes)
			if read.Entry.Location.IsStaged() {
				size += read.Entry.Info.Size
			}
			segments[read.Entry.Location.Segment] = struct{}{}
			if len(exported.Records) > 0 && (size > limits.Bytes || len(segments) > limits.SegmentCount) {
				return
			}
			record := ExportedRecord{Key: key, Exists: read.Exists, Entry: read.Entry, Generation: read.Generation, Version: read.Version}
			exported.Records = append(exported.Records, record)
		}
	})
	if err == nil {
		err = x.addSlides(&exported)
	}
	return exported, err
}

// ExportBlocks returns the first live blocks that overlap keys, until they have tileCount tiles.
func (x Index) ExportBlocks(keys tile.Range, tileCount int) (Export, error) {
	return x.exportBlocks(keys, tileCount, func(index *Reader) iter.Seq[*Block] { return index.VisitBlocks })
}

// ExportRetainedBlocks is ExportBlocks for the retained blocks whose keys are above after.
func (x Index) ExportRetainedBlocks(keys tile.Range, after tile.RoutingKey, tileCount int) (Export, error) {
	keys.Start = max(keys.Start, after.GetTileKey())
	return x.exportBlocks(keys, tileCount, func(index *Reader) iter.Seq[*Block] {
		return func(yield func(*Block) bool) {
			index.VisitRetainedBlocks(keys)(func(block *Block) bool { return block.GetKey() <= after || yield(block) })
		}
	})
}

func (x Index) exportBlocks(keys tile.Range, tileCount int, visitBlocks func(*Reader) iter.Seq[*Block]) (exported Export, err error) {
	err = x.Read(keys, func(index *Reader) {
		for block := range visitBlocks(index) {
			exported.Blocks = append(exported.Blocks, index.LoadBlock(block.GetKey()))
			exported.Records = append(exported.Records, ExportedRecord{Key: block.GetKey()})
			if tileCount -= block.TileCount; tileCount <= 0 {
				return
			}
		}
	})
	if err == nil {
		err = x.addSlides(&exported)
	}
	if exported.Records = nil; err == nil && len(exported.Blocks) > 0 && !exported.IsVersioned() {
		err = ErrSlidesUnknown
	}
	return exported, err
}

// Append appends the encoding of the export.
func (e *Export) Append(buffer []byte) []byte {
	if len(e.Blocks) > 0 {
		buffer = codec.AppendSlice(e.slides.append(append(buffer, blockExportVersion)), e.Blocks)
	} else if e.IsVersioned() {
		buffer = e.slides.append(append(buffer, exportVersion))
	}
	buffer = wire.AppendUvarint(buffer, len(e.Records))
	var previous tile.RoutingKey
	for _, record := range e.Records {
		buffer, previous = wire.AppendBool(wire.AppendKey(buffer, previous, record.Key), record.Exists), record.Key
		if record.Exists && record.Key.IsCatalog() {
			buffer = record.Generation.Append(buffer)
		} else if record.Exists {
			buffer = record.Entry.Info.Append(record.Entry.Location.Append(buffer))
		}
		if record.Exists && record.Key.IsVersion() {
			buffer = record.Version.append(buffer)
		}
	}
	return buffer
}

// ReadExport reads what Export.Append wrote.
func ReadExport(reader *wire.Reader, isVersioned bool) Export {
	var slides *exportedSlides
	var blocks []*LoadedBlock
	if isVersioned {
		version := reader.Byte()
		if slides = readExportedSlides(reader); version == blockExportVersion {
			blocks = codec.ReadSlice(reader, ReadLoadedBlock)
		} else if version != exportVersion {
			reader.Fail()
		}
	}
	var previous tile.RoutingKey
	return Export{slides: slides, Blocks: blocks, Records: codec.ReadSlice(reader, func(reader *wire.Reader) ExportedRecord {
		previous = tile.RoutingKey(reader.Key(string(previous)))
		record := ExportedRecord{Key: previous, Exists: reader.Bool()}
		if record.Exists && record.Key.IsCatalog() {
			record.Generation = codec.CatalogGeneration(protocol.ReadFence(reader))
		} else if record.Exists {
			record.Entry = Entry{Location: ReadLocation(reader), Info: tile.ReadInfo(reader)}
		}
		if record.Exists && record.Key.IsVersion() {
			record.Version = readVersion(reader)
		}
		return record
	})}
}
