package upload

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/sourcefile"
)

// This file divides a directory tree into slides.

var (
	// systemNames are in lower case.
	systemNames = []string{
		"thumbs.db", "ehthumbs.db", "desktop.ini", "$recycle.bin", "system volume information",
		".ds_store", ".spotlight-v100", ".trashes", ".fseventsd", "__macosx", "lost+found", "@eadir",
	}
	temporaryExtensions = []string{".tmp", ".temp", ".part", ".partial", ".filepart", ".__lock", ".crdownload"}
	dataExtensions      = []string{".dcm", ".dat", ".ets"}
	// temporaryPattern matches the names with which rsync writes a file.
	temporaryPattern = regexp.MustCompile(`^\..+\.[[:alnum:]]{6}$|^\.~tmp~$|^\.rsync-partial$`)
	// downloadPattern matches the extension that the AWS CLI appends during a download.
	downloadPattern = regexp.MustCompile(`^\.[[:xdigit:]]{8}$`)
	fingerprintSeed = maphash.MakeSeed()
)

func isSystemName(name string) bool {
	return strings.HasPrefix(name, "._") || slices.Contains(systemNames, strings.ToLower(name))
}

func isTemporaryName(name string) bool {
	extension := filepath.Ext(name)
	if downloadPattern.MatchString(extension) {
		// A UID, a date or a hash can end so too, but mixes no cases, and follows no extension of an image.
		stem, hasBothCases := strings.TrimSuffix(name, extension), extension != strings.ToLower(extension) && extension != strings.ToUpper(extension)
		return hasBothCases || hasImageExtension(stem) || tile.HasWholeSlideExtension(stem) || slices.Contains(dataExtensions, strings.ToLower(filepath.Ext(stem)))
	}
	return slices.Contains(temporaryExtensions, strings.ToLower(extension)) || name[0] == '.' && temporaryPattern.MatchString(name)
}

// source is the location of a slide.
type source struct {
	layout layout
	// name is the key prefix of the directory at path, or the key of a layoutFile.
	path, name string
	// descriptorName is empty, unless the descriptor is beside the directory.
	descriptorName string
	// isRoot means that it is the uploaded directory, and isMarker that it is the scanner's marker of a file beside it.
	isRoot, isMarker bool
	// isOnlyPyramid means that its parent directory has no other Deep Zoom or Zarr slide.
	isOnlyPyramid bool
	// isBesideMarkedSlide means that it is a numbered directory without a marker, and that another beside it has one.
	isBesideMarkedSlide bool
	// markerPattern is Config.Marker, or its default.
	markerPattern string
	// outerMarkerPaths are the markers of the directories around it that cover it too.
	outerMarkerPaths []string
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
	// isWhole is nil, unless a descriptor has stated the format.
	isWhole endCheck
	// isOfChild means that it is the descriptor of a slide in its directory, which has it as a file too.
	isOfChild bool
	// isSent means that the cluster has acknowledged it.
	isSent bool
	// wasUploaded means that the history of a watch has it, so that its absence shows a delete.
	wasUploaded bool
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
	files []*file
	// temporaryPaths are left out, and emptyPaths are the subdirectories without an entry.
	temporaryPaths, emptyPaths []string
	// systemKeys are those of the system files, which are left out.
	systemKeys []string
	// isArray has the directories of the Zarr arrays, once the descriptor has been inspected.
	isArray map[string]bool
	// fingerprint changes with each file and temporary name.
	fingerprint uint64
	// lastArrivalAt is the latest getArrivalTime of its files and children, and lastDirectoryChangeAt the latest modification
	// time of its directories.
	lastArrivalAt, lastDirectoryChangeAt int64
	// lastNonSystemChangeAt is lastDirectoryChangeAt without the directories whose last change has added a system entry.
	lastNonSystemChangeAt int64
	// children are the other slides directly inside a layoutDirectory.
	children []source
	// hasPyramid counts those in its numbered directories too. With that or hasNumberedSlide, its files belong to no slide.
	hasPyramid, hasNumberedSlide bool
	// directories is set by planMarkers.
	directories []*markedDirectory
	// withheldReason, unless nil, is why its files are stored without its markers.
	withheldReason error
	failure        atomic.Pointer[error]
	// isDeleted means that a watch has uploaded some of its files before, and that the cluster lacks them.
	isDeleted bool
	// finished is closed when the upload of a watched slide has ended.
	finished chan struct{}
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
	for _, path := range s.temporaryPaths {
		sum += maphash.String(fingerprintSeed, path)
	}
	return sum
}

func (s *slide) indexFiles() map[string]*file {
	files := make(map[string]*file, len(s.files))
	for _, found := range s.files {
		files[found.key] = found
	}
	return files
}

// hasFileInside is false if its only file is beside its directory.
func (s *slide) hasFileInside() bool {
	return slices.ContainsFunc(s.files, func(found *file) bool { return strings.HasPrefix(found.key, s.name) })
}

func (s source) getDescriptorKey() string { return getParentName(s.name) + s.descriptorName }

// scanSlide lists the files of a slide.
func (s source) scanSlide() *slide {
	found := &slide{source: s}
	if s.layout == layoutFile {
		info, err := os.Lstat(s.path)
		found.addFile(s.path, s.name, info, err)
	} else {
		found.addDirectory(s.path, s.name)
	}
	if found.descriptorName != "" {
		path := filepath.Join(filepath.Dir(s.path), found.descriptorName)
		if info, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			found.addFile(path, found.getDescriptorKey(), info, err)
		}
	}
	found.fingerprint = found.computeFingerprint()
	return found
}

// readDirectory returns the entries that are uploaded.
func (s *slide) readDirectory(directory, prefix string) []fs.DirEntry {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) && directory == s.path && s.descriptorName != "" {
		return nil
	}
	s.setError(err)
	if info, err := os.Stat(directory); err == nil {
		changedAt := info.ModTime().UnixNano()
		s.lastDirectoryChangeAt = max(s.lastDirectoryChangeAt, changedAt)
		if !hasEntry(entries, func(name string) bool {
			return isSystemName(name) && isAddedAt(filepath.Join(directory, name), changedAt)
		}) {
			s.lastNonSystemChangeAt = max(s.lastNonSystemChangeAt, changedAt)
		}
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
		isSystem := isSystemName(entry.Name())
		isTemporary := !isSystem && isTemporaryName(entry.Name())
		if isTemporary {
			s.temporaryPaths = append(s.temporaryPaths, filepath.Join(directory, entry.Name()))
		} else if isSystem && !entry.IsDir() && utf8.ValidString(entry.Name()) {
			s.systemKeys = append(s.systemKeys, prefix+entry.Name())
		}
		return isSystem || isTemporary
	})
	if len(entries) == 0 && directory != s.path {
		s.emptyPaths = append(s.emptyPaths, directory)
	}
	return entries
}

func (s *slide) addDirectory(directory, prefix string) {
	entries := s.readDirectory(directory, prefix)
	if s.layout == layoutDirectory {
		s.detectLayout(entries)
	}
	fileEntries := slices.DeleteFunc(slices.Clone(entries), fs.DirEntry.IsDir)
	var numbered []source
	descriptorLayouts := map[string]layout{}
	for _, child := range s.listSubdirectories(directory, prefix, entries) {
		switch {
		case s.isPyramid() || s.isTree() && !child.isTree():
			s.addDirectory(child.path, child.name)
		case !child.isTree() && tile.GetLocalityPrefix(child.name) != child.name:
			numbered = append(numbered, child)
		default:
			s.children, s.hasPyramid = append(s.children, child), s.hasPyramid || child.isPyramid()
			descriptorLayouts[child.descriptorName] = child.layout
			if info, err := os.Lstat(child.path); err == nil {
				s.lastArrivalAt = max(s.lastArrivalAt, getArrivalTime(info))
			}
		}
	}
	infos, errs := make([]fs.FileInfo, len(fileEntries)), make([]error, len(fileEntries))
	sourcefile.RunConcurrently(len(fileEntries), func(index int) { infos[index], errs[index] = fileEntries[index].Info() })
	for index, entry := range fileEntries {
		childLayout, isOfChild := descriptorLayouts[entry.Name()]
		if fileCount := len(s.files); childLayout != layoutDeepZoom {
			if s.addFile(filepath.Join(directory, entry.Name()), prefix+entry.Name(), infos[index], errs[index]); len(s.files) > fileCount {
				s.files[fileCount].isOfChild = isOfChild
			}
		}
	}
	s.addNumberedDirectories(numbered)
}

// listSubdirectories includes those that a descriptor among the entries implies, and that do not exist.
func (s *slide) listSubdirectories(directory, prefix string, entries []fs.DirEntry) []source {
	byName := map[string]source{}
	newChild := func(name string) source {
		return source{path: filepath.Join(directory, name), name: prefix + name + "/", markerPattern: s.markerPattern}
	}
	for _, entry := range entries {
		if name, described := findDescribedDirectory(entry.Name()); !entry.IsDir() && name != "" && !s.isPyramid() {
			child := newChild(name)
			child.layout, child.descriptorName = described, entry.Name()
			byName[name] = child
		}
	}
	for _, entry := range entries {
		if _, isDescribed := byName[entry.Name()]; !entry.IsDir() {
			delete(byName, entry.Name()) // Such as a symbolic link, which is reported as a file.
		} else if !isDescribed {
			child := newChild(entry.Name())
			if child.detectOuterDescriptor(nil); !s.isPyramid() && !child.isTree() && isZarrDirectory(child.path) {
				child.layout = layoutZarr
			}
			byName[entry.Name()] = child
		}
	}
	children := slices.SortedFunc(maps.Values(byName), func(a, b source) int { return strings.Compare(a.name, b.name) })
	if first := slices.IndexFunc(children, source.isPyramid); first >= 0 && !slices.ContainsFunc(children[first+1:], source.isPyramid) {
		children[first].isOnlyPyramid = true
	}
	return children
}

func isForbiddenInXML(character rune) bool {
	return character < ' ' && !strings.ContainsRune("\t\n\r", character) || character == unicode.ReplacementChar+1 || character == unicode.ReplacementChar+2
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
	case info.Size() >= minPartSize && strings.ContainsFunc(key, isForbiddenInXML):
		err = fmt.Errorf("the path %q has a control character, which a multipart upload cannot carry", path)
	case info.Size() > tile.MaxObjectSize:
		err = fmt.Errorf("%q has %d bytes; the limit is %d", path, info.Size(), int64(tile.MaxObjectSize))
	case strings.HasPrefix(info.Name(), sourcefile.ReservedPrefix):
		err = fmt.Errorf("%q is from an export, whose keys and attributes only the command import restores", path)
	default:
		s.files = append(s.files, &file{fileVersion: newFileVersion(key, info), path: path, slide: s})
		s.lastArrivalAt = max(s.lastArrivalAt, getArrivalTime(info))
	}
	s.setError(err)
}

func newFileVersion(key string, info fs.FileInfo) fileVersion {
	return fileVersion{key, info.Size(), info.ModTime().UnixNano()}
}
