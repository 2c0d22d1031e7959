package tile

import (
	"path"
	"slices"
	"strconv"
	"strings"
)

const (
	// CompletionMarker is the name, directly in a slide's directory, of the tile whose put completes the slide.
	CompletionMarker = "_SUCCESS"
	// DeepZoomExtension ends the key of a Deep Zoom descriptor.
	DeepZoomExtension = ".dzi"
)

// ZarrMetadataNames are the metadata files of Zarr versions 3 and 2.
var ZarrMetadataNames = []string{"zarr.json", ".zarray", ".zattrs", ".zgroup"}

// IsCompletionMarker reports whether the put of key completes a slide.
func IsCompletionMarker(key string) bool {
	return strings.HasSuffix(key, "/"+CompletionMarker)
}

// GetMarkedSlide returns the slide that a put of key completes, if key is a completion marker.
func GetMarkedSlide(key string) (slide string, isMarker bool) {
	return strings.TrimSuffix(key, CompletionMarker), IsCompletionMarker(key)
}

// IsDescriptor reports whether key describes a Deep Zoom or Zarr slide.
func IsDescriptor(key string) bool {
	return strings.HasSuffix(key, DeepZoomExtension) || slices.Contains(ZarrMetadataNames, path.Base(key))
}

// Comparison says whether a key is stored with a given ETag.
type Comparison string

// The values of a Comparison. ComparisonLost is an equal ETag whose content is unreadable, and ComparisonUnknown
// an unreadable tile with LostMD5.
const (
	ComparisonAbsent    Comparison = "absent"
	ComparisonEqual     Comparison = "equal"
	ComparisonDifferent Comparison = "different"
	ComparisonLost      Comparison = "lost"
	ComparisonUnknown   Comparison = "unknown"
)

// ComparedSizePrefix starts a size that takes the place of an ETag. A ComparisonUnknown then needs that size.
const ComparedSizePrefix = "size="

// FormatComparedSize returns what takes the place of an ETag to compare a size.
func FormatComparedSize(size int64) string { return ComparedSizePrefix + strconv.FormatInt(size, 10) }

// IfMatchRecord is the PAX record with which a member of a tar upload replaces only a tile that has the given MD5.
const IfMatchRecord = "STRIPESEAL.if-match"

// IfSlideVersionRecord is the PAX record with which a marker in a tar upload is stored only if its slide has the given version.
const IfSlideVersionRecord = "STRIPESEAL.if-slide-version"

// MaxKeyListSize limits the body of an S3 request that is a JSON array of keys. JSON can take 6 bytes for a byte of a key.
const MaxKeyListSize = 16 << 20

// MaxSlideStateCount limits the slides of one S3 request for their states.
const MaxSlideStateCount = 1000

// SubdirectoriesMode is the value of ?slide-states that asks for the number of subdirectories that the request does not name.
const SubdirectoriesMode = "subdirectories"

// SlideState is what the sender of a marker reads before it verifies the slide.
type SlideState struct {
	// TileCount leaves out the slide's marker, and the slides in named subdirectories.
	TileCount  int64 `cbor:"1,keyasint,omitempty" json:"tile_count"`
	HasMarker  bool  `cbor:"2,keyasint,omitempty" json:"has_marker"`
	IsComplete bool  `cbor:"3,keyasint,omitempty" json:"complete"`
	// Version differs after each change of a tile, and rarely without one.
	Version string `cbor:"4,keyasint,omitempty" json:"version"`
}
