package upload

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
)

// This file recognizes the layout of a slide by any of its parts, because an interrupted copy lacks the others.

type layout int

const (
	// layoutDirectory is the files of a directory and of its coordinate directories, such as a DICOM series.
	layoutDirectory layout = iota
	layoutDeepZoom
	layoutZarr
	layoutZoomify
	layoutIIIF
	layoutMRXS
	layoutVSI
	layoutDICOMDIR
	// layoutFile is one file that belongs to no slide. It is uploaded by itself, and nothing completes it.
	layoutFile
)

// outerDescriptorLayout is a layout whose descriptor S+extension is beside its directory prefix+S+suffix.
type outerDescriptorLayout struct {
	layout                    layout
	extension, prefix, suffix string
	// isOwnEntry selects names that show the layout of their directory. It is nil if the directory's own name does.
	isOwnEntry func(name string) bool
}

var outerDescriptorLayouts = []outerDescriptorLayout{
	{layoutDeepZoom, tile.DeepZoomExtension, "", strings.TrimSuffix(tile.DeepZoomSuffix, "/"), nil},
	{layoutVSI, ".vsi", "_", "_", vsiStackPattern.MatchString},
	{layoutMRXS, ".mrxs", "", "", func(name string) bool { return name == mrxsSettingsName || mrxsDataPattern.MatchString(name) }},
}

func (s source) isPyramid() bool { return s.layout == layoutDeepZoom || s.layout == layoutZarr }

// isTree reports whether the named subdirectories are a part of the slide.
func (s source) isTree() bool { return s.layout != layoutDirectory && s.layout != layoutFile }

// getParentName returns the key prefix of the directory that has the key or the directory name.
func getParentName(name string) string {
	parent, _ := path.Split(strings.TrimSuffix(name, "/"))
	return parent
}

// findDescribedDirectory returns the name and the layout of the directory beside the file name, if that is its descriptor.
func findDescribedDirectory(name string) (string, layout) {
	for _, candidate := range outerDescriptorLayouts {
		extension := path.Ext(name)
		stem := strings.TrimSuffix(name, extension)
		isDescriptor := extension == candidate.extension || candidate.isOwnEntry != nil && strings.EqualFold(extension, candidate.extension)
		if isDescriptor && strings.Trim(stem, ".") != "" {
			return candidate.prefix + stem + candidate.suffix, candidate.layout
		}
	}
	return "", layoutDirectory
}

// detectOuterDescriptor sets the layout of a directory whose descriptor is missing.
func (s *source) detectOuterDescriptor(entries []fs.DirEntry) {
	for _, candidate := range outerDescriptorLayouts {
		stem, hasPrefix := strings.CutPrefix(filepath.Base(s.path), candidate.prefix)
		stem, hasSuffix := strings.CutSuffix(stem, candidate.suffix)
		if hasPrefix && hasSuffix && (candidate.isOwnEntry == nil || hasEntry(entries, candidate.isOwnEntry)) {
			s.layout, s.descriptorName = candidate.layout, stem+candidate.extension
			return
		}
	}
}

func hasEntry(entries []fs.DirEntry, isSelected func(name string) bool) bool {
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return isSelected(entry.Name()) })
}

func isZarrDirectory(path string) bool {
	return strings.EqualFold(filepath.Ext(path), ".zarr") || slices.ContainsFunc(tile.ZarrMetadataNames, func(name string) bool {
		_, err := os.Lstat(filepath.Join(path, name))
		return err == nil
	})
}

// detectLayout takes the entries of a layoutDirectory.
func (s *source) detectLayout(entries []fs.DirEntry) {
	switch {
	case hasEntry(entries, func(name string) bool { return name == dicomIndexName }):
		s.layout = layoutDICOMDIR
	case hasEntry(entries, func(name string) bool { return name == zoomifyDescriptorName || zoomifyGroupPattern.MatchString(name) }):
		s.layout = layoutZoomify
	case hasEntry(entries, func(name string) bool { return s.isIIIFEntry(name, len(entries) == 1) }):
		s.layout = layoutIIIF
	case !s.isRoot: // The descriptor would be outside the upload.
		s.detectOuterDescriptor(entries)
	}
}

// isIIIFEntry reads the entries whose names other layouts use too.
func (s source) isIIIFEntry(name string, isOnlyEntry bool) bool {
	switch entryPath := filepath.Join(s.path, name); name {
	case "full":
		sizes, _ := os.ReadDir(entryPath) // The scan reports the error.
		return hasEntry(sizes, func(size string) bool { return strings.Contains(size, ",") && iiifSizePattern.MatchString(size) })
	case iiifDescriptorName:
		if info, err := os.Lstat(entryPath); err != nil || !info.Mode().IsRegular() || info.Size() >= minPartSize {
			return false
		}
		content, err := os.ReadFile(entryPath)
		return bytes.Contains(content, []byte("iiif.io/api/image")) || err == nil && isOnlyEntry && !json.Valid(content)
	}
	return iiifRegionPattern.MatchString(name)
}
