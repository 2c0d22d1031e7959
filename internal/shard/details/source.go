// Package details gives a leader what the blocks of slide indexes lack: the checksums, MD5s, times and attributes
// of their tiles. A read completes the entries that it has found. The apply never reads a capacity disk, so a change
// that needs the details first expands its tiles, which gives them entries of their own again.
package details

import (
	"cmp"
	"errors"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/segment"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/transport/protocol"
)

const (
	// maxLookupCount bounds how often Complete follows a page that moves under it.
	maxLookupCount = 4
	// Up to maxCachedTrailerCount tiles are looked for in the tile cache before their pages are read.
	maxCachedTrailerCount = 64
	// maxTrailerReadBytes bounds the tiles that are in memory at a time in place of a page.
	maxTrailerReadBytes = 8 << 20
)

// ErrUnreadable means that neither the page nor the trailer of an indexed tile can be read.
var ErrUnreadable = protocol.NewError(protocol.StatusUnavailable,
	"too few intact chunks of the slide's listing table are reachable; if they are destroyed, run `stripeseal unreadable --salvage`")

var errBusy = protocol.NewError(protocol.StatusOverloaded, "%v", chunkstore.ErrBusy)

// Source serves one term.
type Source struct {
	term *leadership.Term
	gate
}

// NewSource returns the Source of term.
func NewSource(term *leadership.Term) *Source {
	return &Source{term: term, gate: gate{scheduler: term.Scheduler}}
}

// Access is how the capacity disks are read.
type Access struct {
	// Reader is that of a client's request. It is ignored if the Cause is not device.CauseRead.
	Reader stripe.Reader
	Cause  device.Cause
}

// NewClientAccess returns the Access for a request of reader.
func NewClientAccess(reader stripe.Reader) Access {
	return Access{Reader: reader, Cause: device.CauseRead}
}

// Complete replaces the indexed entries of records by whole ones. A record may get a later state of its key, in which
// it need not exist. After ErrUnreadable, only the unreadable ones are still indexed.
func (s *Source) Complete(records []tileindex.Record, access Access) error {
	pending := selectIndexed(records)
	for _, record := range pending {
		if record.Version.Kind == tileindex.VersionGap {
			record.Entry = tileindex.Entry{} // It has no details.
		}
	}
	pending = slices.DeleteFunc(pending, isComplete)
	if access.Cause == device.CauseRead && len(pending) <= maxCachedTrailerCount {
		reads := s.planTrailerReads(pending)
		s.term.Stripes.ReadCached(access.Reader, reads)
		pending = parseTrailers(pending, reads)
	}
	for lookupCount := 1; len(pending) > 0; lookupCount++ {
		if err := s.readPages(pending, access); err != nil {
			return err
		}
		if pending = slices.DeleteFunc(pending, isComplete); len(pending) == 0 {
			return nil
		}
		hasMoved, err := s.lookUpAgain(pending)
		if err != nil {
			return err
		}
		if pending = slices.DeleteFunc(pending, isComplete); !hasMoved || lookupCount == maxLookupCount {
			return s.readTrailers(pending, access)
		}
	}
	return nil
}

func isComplete(record *tileindex.Record) bool { return !record.Exists || !record.Entry.IsIndexed() }

func selectIndexed(records []tileindex.Record) (indexed []*tileindex.Record) {
	for index := range records {
		if !isComplete(&records[index]) {
			indexed = append(indexed, &records[index])
		}
	}
	return indexed
}

func (s *Source) lookUpAgain(records []*tileindex.Record) (hasMoved bool, err error) {
	err = s.term.Index.Read(tileindex.AllKeys, func(index *tileindex.Reader) {
		for _, record := range records {
			tried := record.Entry.GetPage()
			*record = tileindex.ReadRecord(index, record.Key)
			hasMoved = hasMoved || !isComplete(record) && record.Entry.GetPage() != tried
		}
	})
	return hasMoved, err
}

// findLayout returns nil if the segment has been removed, or its record cannot be read.
func (s *Source) findLayout(id chunkstore.SegmentID) *segment.Layout {
	s.term.State.RLock()
	defer s.term.State.RUnlock()
	if holder, _ := s.term.State.FindSegment(id); holder != nil {
		return holder.Layout
	}
	return nil
}

// read skips the reads without a layout.
func (s *Source) read(reads []stripe.TileRead, access Access) error {
	if access.Cause == device.CauseRead {
		s.term.Stripes.ReadCached(access.Reader, reads)
		s.term.Stripes.ReadMisses(access.Reader, reads)
	} else {
		s.term.Stripes.ReadBackground(reads, access.Cause)
	}
	if slices.ContainsFunc(reads, func(read stripe.TileRead) bool { return errors.Is(read.Err, chunkstore.ErrBusy) }) {
		return errBusy
	}
	return nil
}

func (s *Source) readPages(records []*tileindex.Record, access Access) error {
	var reads []stripe.TileRead
	readIndexes := map[tileindex.PageRef]int{}
	for _, record := range records {
		page := record.Entry.GetPage()
		if _, isPlanned := readIndexes[page]; !isPlanned {
			readIndexes[page] = len(reads)
			reads = append(reads, stripe.TileRead{
				Key: record.Key, Layout: s.findLayout(page.Segment), Offset: page.Offset, Size: page.Size, Checksum: page.Checksum,
			})
		}
	}
	if err := s.read(reads, access); err != nil {
		return err
	}
	for _, record := range records {
		if page := reads[readIndexes[record.Entry.GetPage()]].Data; page != nil {
			entry, err := record.Entry.ParsePage(page)
			if err != nil {
				return err
			}
			record.Entry = entry
		}
	}
	return nil
}

// PlanRead returns the read of a sealed tile in layout. That of an indexed tile includes its usable trailer.
func PlanRead(key tile.RoutingKey, entry *tileindex.Entry, layout *segment.Layout) stripe.TileRead {
	read := stripe.TileRead{
		Key: key, Layout: layout, Offset: entry.Location.Offset, Size: entry.Info.Size, Checksum: entry.Info.Checksum,
	}
	if entry.IsIndexed() {
		read.Size, read.Checksum = read.Size+int(entry.Location.Trailer.Size), entry.GetTrailerChecksum(key)
	}
	return read
}

func (s *Source) planTrailerReads(records []*tileindex.Record) []stripe.TileRead {
	reads := make([]stripe.TileRead, len(records))
	for index, record := range records {
		reads[index].Key = record.Key
		if record.Entry.Location.Trailer.IsUsable() {
			reads[index] = PlanRead(record.Key.GetTileKey(), &record.Entry, s.findLayout(record.Entry.Location.Segment))
		}
	}
	return reads
}

// parseTrailers returns the records that it has not completed.
func parseTrailers(records []*tileindex.Record, reads []stripe.TileRead) (rest []*tileindex.Record) {
	for index, record := range records {
		if reads[index].Data == nil {
			rest = append(rest, record)
		} else if entry, isIntact := record.Entry.ParseTrailer(record.Key.GetTileKey(), reads[index].Data); isIntact {
			record.Entry = entry
		} else {
			rest = append(rest, record)
		}
	}
	return rest
}

// readTrailers stands in for unreadable pages. The trailer of a retained tile is still bound to the key of the tile.
func (s *Source) readTrailers(records []*tileindex.Record, access Access) (failure error) {
	for len(records) > 0 {
		count := 0
		for size := 0; count < len(records) && size < maxTrailerReadBytes; count++ {
			size += records[count].Entry.Info.Size
		}
		reads := s.planTrailerReads(records[:count])
		if err := cmp.Or(s.read(reads, access), s.term.Sleep(0)); err != nil {
			return err
		}
		if len(parseTrailers(records[:count], reads)) > 0 {
			failure = ErrUnreadable
		}
		records = records[count:]
	}
	return failure
}
