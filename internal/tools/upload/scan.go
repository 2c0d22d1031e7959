package upload

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/sourcefile"
)

// This file divides a directory tree into slides.

type layout int

const (
	// layoutDirectory is the files of a directory and of its coordinate directories, such as a DICOM series.
	layoutDirectory layout = iota
	layoutDeepZoom
	layoutZarr
	// layoutFile is one file that belongs to no slide. It is uploaded by itself, and nothing completes it.
	layoutFile
)

var (
	// systemNames are in lower case.
	systemNames = []string{
		"thumbs.db", "ehthumbs.db", "desktop.ini", "$recycle.bin", "system volume information",
		".ds_store", ".spotlight-v100", ".trashes", ".fseventsd", "__macosx", "lost+found", "@eadir",
	}
	temporaryExtensions = []string{".tmp", ".temp", ".part", ".partial", ".filepart", ".__lock"}
	fingerprintSeed     = maphash.MakeSeed()
)

func isSystemName(name string) bool {
	return strings.HasPrefix(name, "._") || slices.Contains(systemNames, strings.ToLower(name))
}

func isTemporaryName(name string) bool {
	return slices.Contains(temporaryExtensions, strings.ToLower(filepath.Ext(name)))
}

// source is the location of a slide.
type source struct {
	layout layout
	// name is the key prefix of the directory at path, or the key of a layoutFile.
	path, name string
	// isOnlyPyramid means that its parent directory has no other Deep Zoom or Zarr slide.
	isOnlyPyramid bool
	// isBesideMarkedSlide means that it is a numbered directory without a marker, and that another beside it has one.
	isBesideMarkedSlide bool
	// markerPattern is Config.Marker.
	markerPattern string
}

// fileVersion changes with every write to a file.
type fileVersion struct {
	key              string
	size, modifiedAt int64
}

type file struct {
	fileVersion
	path  string
	slide *slide
	// etag is set once the file has been read.
	etag string
	// comparison is the latest answer of the cluster.
	comparison tile.Comparison
	// slideVersion is empty, unless the file is the marker of a verified slide.
	slideVersion string
}

// slide is the files that are uploaded and completed together, as one scan has found them.
type slide struct {
	source
	files          []*file
	temporaryPaths []string
	// children are the other slides directly inside a layoutDirectory.
	children []source
	// hasPyramid counts those in its numbered directories too. With that or hasNumberedSlide, its files belong to no slide.
	hasPyramid, hasNumberedSlide bool
	// directories is set by planMarkers.
	directories []*markedDirectory
	// isWholeFile, unless nil, is false for a file that is not written to its end.
	isWholeFile func(key string, content []byte) bool
	failure     atomic.Pointer[error]
}

// setError keeps the first error.
func (s *slide) setError(err error) {
	if err != nil {
		s.failure.CompareAndSwap(nil, &err)
	}
}

func (s *slide) getError() error { return *cmp.Or(s.failure.Load(), new(error)) }

func (s *slide) computeFingerprint() (sum uint64) {
	for _, found := range s.files {
		sum += maphash.Comparable(fingerprintSeed, found.fileVersion)
	}
	return sum
}

func (s source) isPyramid() bool { return s.layout == layoutDeepZoom || s.layout == layoutZarr }

// getBasePath returns the path without the suffix of a Deep Zoom directory.
func (s source) getBasePath() string {
	return strings.TrimSuffix(s.path, strings.TrimSuffix(tile.DeepZoomSuffix, "/"))
}

func (s source) getDescriptorKey() string {
	key, _ := tile.GetDescriptorKey(s.name)
	return key
}

func isZarrDirectory(path string) bool {
	return strings.EqualFold(filepath.Ext(path), ".zarr") || slices.ContainsFunc(tile.ZarrMetadataNames, func(name string) bool {
		_, err := os.Lstat(filepath.Join(path, name))
		return err == nil
	})
}

// scanSlide lists the files of a slide.
func (s source) scanSlide() *slide {
	found := &slide{source: s}
	if s.layout == layoutFile {
		info, err := os.Lstat(s.path)
		found.addFile(s.path, s.name, info, err)
		return found
	}
	found.addDirectory(s.path, s.name)
	if s.layout == layoutDeepZoom {
		path := s.getBasePath() + tile.DeepZoomExtension
		if info, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			found.addFile(path, s.getDescriptorKey(), info, err)
		}
	}
	return found
}

func (s *slide) addDirectory(directory, prefix string) {
	entries, err := os.ReadDir(directory)
	s.setError(err)
	var fileEntries []fs.DirEntry
	var pyramids, numbered []source
	isDescriptor := map[string]bool{}
	for _, entry := range entries {
		switch name := entry.Name(); {
		case isSystemName(name):
		case isTemporaryName(name):
			s.temporaryPaths = append(s.temporaryPaths, filepath.Join(directory, name))
		case !entry.IsDir():
			fileEntries = append(fileEntries, entry)
		default:
			switch child := (source{path: filepath.Join(directory, name), name: prefix + name + "/", markerPattern: s.markerPattern}); {
			case s.isPyramid():
				s.addDirectory(child.path, child.name)
			case strings.HasSuffix(child.name, tile.DeepZoomSuffix):
				child.layout, isDescriptor[child.getDescriptorKey()] = layoutDeepZoom, true
				pyramids = append(pyramids, child)
			case isZarrDirectory(child.path):
				child.layout = layoutZarr
				pyramids = append(pyramids, child)
			case tile.GetLocalityPrefix(child.name) != child.name:
				numbered = append(numbered, child)
			default:
				s.children = append(s.children, child)
			}
		}
	}
	if len(pyramids) == 1 {
		pyramids[0].isOnlyPyramid = true
	}
	s.children, s.hasPyramid = append(s.children, pyramids...), s.hasPyramid || len(pyramids) > 0
	infos, errs := make([]fs.FileInfo, len(fileEntries)), make([]error, len(fileEntries))
	sourcefile.RunConcurrently(len(fileEntries), func(index int) { infos[index], errs[index] = fileEntries[index].Info() })
	for index, entry := range fileEntries {
		if key := prefix + entry.Name(); !isDescriptor[key] {
			s.addFile(filepath.Join(directory, entry.Name()), key, infos[index], errs[index])
		}
	}
	s.addNumberedDirectories(numbered)
}

// addFile takes the result of os.Lstat.
func (s *slide) addFile(path, key string, info fs.FileInfo, err error) {
	switch {
	case err != nil:
	case !info.Mode().IsRegular():
		err = fmt.Errorf("%q is not a regular file (mode %v)", path, info.Mode())
	case !utf8.ValidString(key):
		err = fmt.Errorf("the path %q is not valid UTF-8", path)
	case len(key) > tile.MaxKeyLength:
		err = fmt.Errorf("the key of %q has %d bytes; the limit is %d", path, len(key), tile.MaxKeyLength)
	case info.Size() > tile.MaxObjectSize:
		err = fmt.Errorf("%q has %d bytes; the limit is %d", path, info.Size(), int64(tile.MaxObjectSize))
	case strings.HasPrefix(info.Name(), sourcefile.ReservedPrefix):
		err = fmt.Errorf("%q is from an export, whose keys and attributes only the command import restores", path)
	default:
		s.files = append(s.files, &file{fileVersion: newFileVersion(key, info), path: path, slide: s})
	}
	s.setError(err)
}

func newFileVersion(key string, info fs.FileInfo) fileVersion {
	return fileVersion{key, info.Size(), info.ModTime().UnixNano()}
}

// visitSlides passes each slide at or below s to visit, the nested ones first, until it returns false. It does not
// scan the pyramids that isSkipped selects.
func (s source) visitSlides(isSkipped func(source) bool, visit func(*slide) bool) bool {
	if s.isPyramid() && isSkipped(s) {
		return true
	}
	found := s.scanSlide()
	for _, child := range found.children {
		if !child.visitSlides(isSkipped, visit) {
			return false
		}
	}
	if s.layout == layoutDirectory && s.name == "" || found.hasPyramid || found.hasNumberedSlide {
		for _, single := range found.files {
			single.slide = &slide{source: source{layout: layoutFile, path: single.path, name: single.key}, files: []*file{single}}
			if !tile.IsCompletionMarker(single.key) && !visit(single.slide) {
				return false
			}
		}
		found.files = nil
	}
	return visit(found)
}
