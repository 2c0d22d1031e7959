package status

import (
	"cmp"
	"io"

	"stripeseal/internal/base/bytesize"

	"github.com/dustin/go-humanize"
)

// countSlideRecords returns Status.SlideRecordCount.
func (v *view) countSlideRecords(known KnownTotals) *int64 {
	if !known.HasTileTotals {
		return nil
	}
	var total int64
	for _, group := range v.clusterMap.Shards {
		count := v.shards[group.ID].SlideRecordCount
		if count == nil {
			return nil
		}
		total += *count
	}
	return &total
}

func (s *Status) printSlideRecords(table io.Writer) {
	count := cmp.Or(s.SlideRecordCount, new(int64))
	printRow(table, s.SlideRecordCount != nil, "Slide records", "%s", humanize.Comma(*count))
	printRow(table, s.HasTileTotals, "Index", "%v on SSDs; %s tiles are in slide indexes",
		bytesize.Size(s.IndexBytes), humanize.Comma(s.SlideIndexTileCount))
}
