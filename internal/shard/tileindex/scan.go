package tileindex

import (
	"cmp"

	"stripeseal/internal/base/tile"
)

// Scanner visits the keys of ranges.
type Scanner interface {
	// Scan calls read with a reader at the first key of keys, which is bounded. It does not call read if there is none.
	Scan(keys tile.Range, read func(reader *Reader)) error
}

// Scan implements Scanner. It sees the current state.
func (x Index) Scan(keys tile.Range, read func(reader *Reader)) error {
	return x.Read(keys, func(reader *Reader) {
		if reader.Seek(keys.Start) {
			read(reader)
		}
	})
}

// List calls list with the fastest Scanner for a listing of rangeCount ranges. It is only for a leader.
func (x Index) List(rangeCount int, list func(Scanner) error) error {
	if rangeCount <= maxGapCount/2 {
		return list(gapScanner{x})
	}
	var listErr error
	err := x.Read(AllKeys, func(shared *Reader) { listErr = list(sharedScanner{shared}) })
	return cmp.Or(listErr, err)
}

// sharedScanner uses one iterator for many small scans.
type sharedScanner struct{ reader *Reader }

func (s sharedScanner) Scan(keys tile.Range, read func(reader *Reader)) error {
	s.reader.setRange(keys)
	if s.reader.Seek(keys.Start) {
		read(s.reader)
	}
	return s.reader.err
}
