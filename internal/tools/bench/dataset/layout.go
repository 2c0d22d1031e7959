package dataset

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
)

// Layout is a naming scheme for tiles. Except in LayoutFlat, a slide is one study with a
// sequential accession number and its own key prefix.
type Layout string

// The layouts.
const (
	LayoutDeepZoom Layout = "deepzoom" // seed-7/A100000012_files/17/3_4.jpeg
	LayoutZarr     Layout = "zarr"     // seed-7/A100000012.zarr/0/c/0/4/3
	LayoutDICOMweb Layout = "dicomweb" // studies/UID/series/UID/instances/UID/frames/1, with 64-byte UIDs
	LayoutFlat     Layout = "flat"     // tiles/HASH

	// These have one directory for each tile. Its name is the same in every slide, and so is the key order.
	LayoutUUID        Layout = "uuid"         // seed-7/A100000012/HASH/data
	LayoutSingleFrame Layout = "single-frame" // studies/UID/series/UID/instances/2.25.NUMBER/frames/1
	LayoutIIIF        Layout = "iiif"         // seed-7/A100000012/768,1024,256,256/256,/0/default.jpg
)

const (
	firstAccessionNumber = 100_000_000
	finestDeepZoomLevel  = 17
	iiifTileWidth        = 256

	// The last component of a DICOM UID. An instance adds its level.
	studySuffix    = 10_000
	seriesSuffix   = 20_000
	instanceSuffix = 30_000
)

func getKeyRoot(layout Layout, seed uint64) (string, error) {
	switch layout {
	case LayoutDeepZoom, LayoutZarr, LayoutUUID, LayoutIIIF:
		return fmt.Sprintf("seed-%d/A", seed), nil
	case LayoutDICOMweb, LayoutSingleFrame:
		return fmt.Sprintf("2.999.1.826.0.1.3680043.10.1%020d.", seed), nil
	case LayoutFlat:
		return "tiles/", nil
	}
	return "", fmt.Errorf("unknown key layout %q", layout)
}

// GetPrefix returns the prefix of the keys of one slide. In LayoutFlat all slides share it.
func (d *Dataset) GetPrefix(slide int) string { return string(d.appendPrefix(nil, slide)) }

// GetKey returns the key of a tile.
func (d *Dataset) GetKey(slide, index int) string { return string(d.AppendKey(nil, slide, index)) }

// AppendKey appends the key of a tile to buffer.
func (d *Dataset) AppendKey(buffer []byte, slide, index int) []byte {
	buffer = d.appendPrefix(buffer, slide)
	level, column, row := d.pyramid.LocateTile(index)
	switch d.options.Layout {
	case LayoutDeepZoom:
		buffer = appendNumber(buffer, finestDeepZoomLevel-level, "/")
		return appendNumber(appendNumber(buffer, column, "_"), row, ".jpeg")
	case LayoutZarr:
		buffer = appendNumber(buffer, level, "/c/0/")
		return appendNumber(appendNumber(buffer, row, "/"), column, "")
	case LayoutDICOMweb:
		buffer = d.appendSeries(buffer, slide)
		buffer = appendNumber(d.appendAccession(buffer, slide, "."), instanceSuffix+level, "/frames/")
		return appendNumber(buffer, index-d.pyramid[level].FirstIndex+1, "")
	case LayoutSingleFrame:
		hash := d.hashTile(0, index)
		return fmt.Appendf(d.appendSeries(buffer, slide), "2.25.1%020d%018d/frames/1", hash, mixBits(hash)%1e18)
	case LayoutUUID:
		return append(d.appendDigest(buffer, 0, index), "/data"...)
	case LayoutIIIF:
		width := iiifTileWidth << level
		return fmt.Appendf(buffer, "%d,%d,%d,%d/%d,/0/default.jpg", column*width, row*width, width, width, iiifTileWidth)
	default:
		return d.appendDigest(buffer, slide, index)
	}
}

func (d *Dataset) appendSeries(buffer []byte, slide int) []byte {
	return appendNumber(d.appendAccession(append(buffer, "series/"...), slide, "."), seriesSuffix, "/instances/")
}

func (d *Dataset) appendDigest(buffer []byte, slide, index int) []byte {
	var digest [16]byte
	hash := d.hashTile(slide, index)
	binary.BigEndian.PutUint64(digest[:], hash)
	binary.BigEndian.PutUint64(digest[8:], mixBits(hash+d.options.Seed))
	return hex.AppendEncode(buffer, digest[:])
}

func (d *Dataset) appendPrefix(buffer []byte, slide int) []byte {
	switch d.options.Layout {
	case LayoutDeepZoom:
		return d.appendAccession(buffer, slide, "_files/")
	case LayoutZarr:
		return d.appendAccession(buffer, slide, ".zarr/")
	case LayoutUUID, LayoutIIIF:
		return d.appendAccession(buffer, slide, "/")
	case LayoutDICOMweb, LayoutSingleFrame:
		return appendNumber(d.appendAccession(append(buffer, "studies/"...), slide, "."), studySuffix, "/")
	default:
		return append(buffer, d.keyRoot...)
	}
}

func (d *Dataset) appendAccession(buffer []byte, slide int, suffix string) []byte {
	return appendNumber(append(buffer, d.keyRoot...), firstAccessionNumber+slide, suffix)
}

func appendNumber(buffer []byte, number int, suffix string) []byte {
	return append(strconv.AppendInt(buffer, int64(number), 10), suffix...)
}
