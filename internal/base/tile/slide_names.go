package tile

import (
	"path"
	"slices"
	"strings"
)

// This file maps a key to the slides whose markers follow it. python/src/stripeseal/_slides.py does the same, and
// both are tested with testdata/slides.json.

const (
	zarrSuffix     = ".zarr/"
	labelsSuffix   = "/labels/"
	dicomExtension = ".dcm"
	// minIdentifierLength is the least number of digits of a directory that is no level of a pyramid.
	minIdentifierLength = 3
)

// wholeSlideExtensions are in lower case.
var wholeSlideExtensions = []string{".svs", ".ndpi", ".tif", ".tiff", ".btf", ".qptiff", ".bif", ".czi", ".scn", ".mrxs", ".vsi", ".isyntax"}

// HasWholeSlideExtension reports whether key may be a slide by itself. A TIFF file may be a tile too.
func HasWholeSlideExtension(key string) bool {
	return slices.Contains(wholeSlideExtensions, strings.ToLower(path.Ext(key)))
}

// IsTIFF reports whether key has the extension of a TIFF file.
func IsTIFF(key string) bool { return strings.HasPrefix(strings.ToLower(path.Ext(key)), ".tif") }

// IsDICOM reports whether key has the extension of a DICOM file.
func IsDICOM(key string) bool { return strings.EqualFold(path.Ext(key), dicomExtension) }

// GetDescriptorKey returns the key of the descriptor of slide, if that is a Deep Zoom directory.
func GetDescriptorKey(slide string) (key string, isDeepZoom bool) {
	name, isDeepZoom := strings.CutSuffix(slide, DeepZoomSuffix)
	return name + DeepZoomExtension, isDeepZoom
}

// ListSlides returns GetSlide, and then each Deep Zoom or Zarr directory around that, innermost first. It is empty for a
// key in the root of a bucket.
func ListSlides(key string) (slides []string) {
	for slide := GetSlide(key); slide != ""; slide = getParentDirectory(slide) {
		if len(slides) == 0 || isPyramid(slide) {
			slides = append(slides, slide)
		}
	}
	return slides
}

// ListOuterImages returns the Deep Zoom or Zarr images that need key, although it is in another locality than their
// markers. Those are the slide of a descriptor, and each store around a named directory. A store needs neither the marker
// of such a directory, nor its labels/, which later jobs add.
func ListOuterImages(key string) (images []string) {
	if strings.HasSuffix(key, DeepZoomExtension) {
		return []string{GetSlide(key)}
	}
	for directory := GetLocalityPrefix(key); directory != "" && !IsCompletionMarker(key) && !strings.HasSuffix(directory, labelsSuffix); {
		if directory = getParentDirectory(directory); IsZarrDirectory(directory) {
			images = append(images, directory)
		}
	}
	return images
}

// GetSlide returns the innermost slide of key. That is the directory of a marker, S_files/ for S.dzi, and otherwise
// the locality prefix, followed by those numbered directories that are no coordinates.
func GetSlide(key string) string {
	directory, name := path.Split(key)
	slide := GetLocalityPrefix(key)
	switch {
	case name == CompletionMarker:
		return directory
	case strings.HasSuffix(name, DeepZoomExtension):
		return strings.TrimSuffix(key, DeepZoomExtension) + DeepZoomSuffix
	case slide == directory || isInPyramid(slide):
		return slide
	case IsDICOM(name) || HasWholeSlideExtension(name) && !IsTIFF(name):
		return directory
	}
	// A file that is named by a number completes the coordinates of its directories, as in 120/3.png.
	stem, _, _ := strings.Cut(name, ".")
	isInGrid := stem != "" && strings.Trim(stem, "0123456789") == ""
	for number := range strings.SplitSeq(directory[len(slide):], "/") {
		if len(number) < minIdentifierLength || isInGrid && number[0] != '0' {
			break
		}
		slide = directory[:len(slide)+len(number)+1]
	}
	return slide
}

// MayBeLevel reports whether the name of a numbered directory is short enough for a level of a pyramid.
func MayBeLevel(directory string) bool { return len(path.Base(directory)) < minIdentifierLength }

func isPyramid(directory string) bool {
	return strings.HasSuffix(directory, DeepZoomSuffix) || IsZarrDirectory(directory)
}

func isInPyramid(directory string) bool {
	return strings.Contains(directory, DeepZoomSuffix) || strings.Contains(strings.ToLower(directory), zarrSuffix)
}

// getParentDirectory takes a directory with its final slash.
func getParentDirectory(directory string) string {
	parent, _ := path.Split(directory[:len(directory)-1])
	return parent
}

// IsZarrDirectory reports whether the name of directory, with its final slash, is that of a Zarr store.
func IsZarrDirectory(directory string) bool {
	return strings.EqualFold(directory[max(len(directory)-len(zarrSuffix), 0):], zarrSuffix)
}
