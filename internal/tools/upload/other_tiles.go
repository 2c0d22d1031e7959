package upload

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/sourcefile"
)

// This file handles the stored tiles that have no local file. They may be another specimen, other slides, or harmless.

// isOneSpecimen reports whether a stored tile without a file would mix two specimens. Otherwise it may be another slide.
func (s *slide) isOneSpecimen() bool {
	if s.layout != layoutDirectory {
		return s.layout != layoutDICOMDIR
	}
	isInMarked := map[string]bool{}
	for _, member := range s.files {
		if directory, isMarker := tile.GetMarkedSlide(member.key); isMarker && directory != s.name {
			isInMarked[directory] = true
		}
	}
	own := slices.DeleteFunc(s.listTiles(), func(member *file) bool {
		return isInMarked[getParentName(member.key)] || !tile.MayBeLevel(getParentName(member.key)) && getParentName(member.key) != s.name
	})
	return !slices.ContainsFunc(own, isWholeSlide) && (slices.ContainsFunc(own, func(member *file) bool { return tile.IsDICOM(member.key) }) ||
		len(own) > 0 && own[len(own)/2].hasDICOMSignature())
}

func isWholeSlide(member *file) bool {
	return tile.HasWholeSlideExtension(member.key) && (!tile.IsTIFF(member.key) || member.isLarge())
}

func (f *file) hasDICOMSignature() bool {
	input, err := sourcefile.Open(f.path)
	if err != nil {
		return false // Its upload reports the error.
	}
	defer input.Close()
	signature := make([]byte, dicomHeaderSize-dicomPreambleSize)
	_, err = input.ReadAt(signature, dicomPreambleSize)
	return err == nil && string(signature) == "DICM"
}

// checkTileCounts follows a comparison of the files, which has followed the read of the states.
func (u *uploader) checkTileCounts(ctx context.Context, directories []*markedDirectory) error {
	for _, directory := range directories {
		owner, storedCount := directory.marker.slide, len(selectFiles(directory.files, func(member *file) bool { return !isAbsent(member) }))
		otherCount := directory.state.TileCount - int64(storedCount+directory.innerMarkerCount)
		if otherCount <= 0 || owner.getError() != nil {
			continue
		}
		harmless := directory.listHarmlessKeys()
		if err := u.runBatches(ctx, harmless, u.compareFiles); err != nil {
			return err
		}
		switch otherCount -= int64(len(slices.DeleteFunc(harmless, isAbsent))); {
		case otherCount <= 0:
		case directory.name == owner.name && !owner.isOneSpecimen():
			directory.isLeftOut = true
			u.AddNotice("%q gets no marker, because it has %d stored tiles of other uploads", directory.name, otherCount)
		default:
			owner.setError(fmt.Errorf("%q has %d stored tiles that are not among the files; upload to another prefix, or delete the stored slide first", directory.name, otherCount))
		}
	}
	return nil
}

// listHarmlessKeys returns the directory objects and the system files that other tools may have stored with its files.
func (d *markedDirectory) listHarmlessKeys() (harmless []*file) {
	owner, names := d.marker.slide, map[string]bool{d.name: true}
	for _, member := range d.files {
		for name := getParentName(member.key); len(name) > len(d.name); name = getParentName(name) {
			names[name] = true
		}
	}
	keys := slices.DeleteFunc(slices.Clone(owner.systemKeys), func(key string) bool { return !names[getParentName(key)] })
	for name := range names {
		keys = append(keys, name, name+".DS_Store", name+"Thumbs.db", name+"desktop.ini")
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		if len(key) <= tile.MaxKeyLength {
			harmless = append(harmless, &file{fileVersion: fileVersion{key: key}, slide: owner})
		}
	}
	return harmless
}

// checkSubdirectories refuses the slides with a stored subdirectory that is not local, which no tile count includes. Only the readers
// of Zarr and VSI find their pixels by listing. If all its directories have markers, a job may have added its results to it.
func (u *uploader) checkSubdirectories(ctx context.Context, slides []*slide) error {
	for _, found := range slides {
		isNew := slices.ContainsFunc(found.directories, func(directory *markedDirectory) bool {
			return directory.state.Version != "" && !directory.state.HasMarker
		})
		if found.layout != layoutZarr && found.layout != layoutVSI || !isNew || found.getError() != nil || len(found.children) > 0 {
			continue
		}
		names := found.listDirectoryNames()
		counts, err := u.bucket.CountOtherSubdirectories(ctx, names)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(counts, func(count int) bool { return count > 0 }); index >= 0 {
			found.setError(fmt.Errorf("%q has %d stored subdirectories that are not among the files; upload to another prefix, or delete the stored slide first", names[index], counts[index]))
		}
	}
	return nil
}

// listDirectoryNames returns its directory, and whole sets of siblings below it, breadth first, that fit one request. It does not enter arrays.
func (s *slide) listDirectoryNames() (names []string) {
	children := map[string]map[string]bool{}
	for _, member := range s.files {
		for name := getParentName(member.key); len(name) > len(s.name) && strings.HasPrefix(name, s.name); name = getParentName(name) {
			parent := getParentName(name)
			if children[parent] == nil {
				children[parent] = map[string]bool{}
			}
			children[parent][name] = true
		}
	}
	names = []string{s.name}
	for index := 0; index < len(names); index++ {
		if siblings := children[names[index]]; !s.isArray[names[index]] && len(names)+len(siblings) <= tile.MaxSlideStateCount {
			names = append(names, slices.Sorted(maps.Keys(siblings))...)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
