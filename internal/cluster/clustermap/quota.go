package clustermap

import (
	"strings"

	"github.com/dustin/go-humanize"

	"stripeseal/internal/base/bytesize"
)

// Quota limits the contents and the number of a bucket's objects. A field of 0 is no limit.
type Quota struct {
	Bytes     int64 `json:"bytes,omitempty"`
	TileCount int64 `json:"tile_count,omitempty"`
}

// IsSet reports whether the quota limits anything.
func (q Quota) IsSet() bool { return q != Quota{} }

// GetUsedRatio returns the largest share of a limit that the given usage takes.
func (q Quota) GetUsedRatio(bytes, tileCount int64) (ratio float64) {
	if q.Bytes > 0 {
		ratio = float64(bytes) / float64(q.Bytes)
	}
	if q.TileCount > 0 {
		ratio = max(ratio, float64(tileCount)/float64(q.TileCount))
	}
	return ratio
}

func (q Quota) String() string {
	if !q.IsSet() {
		return "none"
	}
	var limits []string
	if q.Bytes > 0 {
		limits = append(limits, bytesize.Size(q.Bytes).String())
	}
	if q.TileCount > 0 {
		limits = append(limits, humanize.Comma(q.TileCount)+" tiles")
	}
	return strings.Join(limits, " and ")
}
