package protocol

import (
	"crypto/md5"

	"stripeseal/internal/base/tile"
)

const (
	// MaxSlideRangeCount limits the ranges of one listing, and the tiles that it scans at a time.
	MaxSlideRangeCount = 1024
	// SlideRangePageSize is the number of keys after which a listing of ranges ends its page.
	SlideRangePageSize = 8192
)

// ListedTile is what a listing of ranges shows of a tile.
type ListedTile struct {
	Key  string         `cbor:"1,keyasint"`
	Size int            `cbor:"2,keyasint"`
	MD5  [md5.Size]byte `cbor:"3,keyasint"`
	// ModifiedAt is in Unix milliseconds.
	ModifiedAt int64 `cbor:"4,keyasint"`
	// PartCount is 0 unless the tile is a multipart object.
	PartCount int `cbor:"5,keyasint,omitempty"`
}

// SlideRangePage is the response to POST /BUCKET?ranges, whose request is an array of tile.SlideRange.
type SlideRangePage struct {
	Tiles []ListedTile `cbor:"1,keyasint"`
	// Remaining is the next request, or empty.
	Remaining []tile.SlideRange `cbor:"2,keyasint"`
}
