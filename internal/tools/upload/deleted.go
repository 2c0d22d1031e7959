package upload

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
)

// This file keeps a watch from uploading again what was deleted or purged in the cluster, also after a restart.

var errDeleted = errors.New("files were deleted in the cluster after their upload; to send them again, run upload without --watch")

// metadataExtensions are in lower case.
var metadataExtensions = []string{".xml", ".json", ".zmetadata", ".ini", ".txt", ".csv", ".log", ".yaml", ".yml", ".html"}

// mayHavePixels is false for descriptors and metadata, which can change without a new scan, or stay unchanged in one.
func mayHavePixels(member *file) bool {
	return !tile.IsDescriptor(member.key) && !slices.Contains(metadataExtensions, strings.ToLower(filepath.Ext(member.key)))
}

// findUploadedFiles returns the tiles of found that the history has, with any modification time. It returns none of a new
// scan, whose old one is deleted to make room for it.
func (u *uploader) findUploadedFiles(ctx context.Context, found *slide) []*file {
	entries, err := u.history.findEntries(found)
	found.setError(err)
	tiles := found.listTiles()
	isUnchanged := func(member *file) bool { return entries[member].Version == member.computeHash() }
	u.computeETags(ctx, selectFiles(tiles, func(member *file) bool { return entries[member].Version != 0 && !isUnchanged(member) }))
	uploaded := selectFiles(tiles, func(member *file) bool {
		return isUnchanged(member) || member.etag != "" && entries[member].ETag == member.newHistoryEntry().ETag
	})
	// A new scan writes every pixel file, and only its blank tiles have the former content.
	pixelBytes, equalBytes := sumPixelBytes(tiles), sumPixelBytes(uploaded)
	if pixelBytes > 2*equalBytes && !found.mayHoldOtherSlides() && !slices.ContainsFunc(selectFiles(uploaded, isUnchanged), mayHavePixels) {
		// After an interruption, the files that equal those of the old scan would otherwise count as deleted.
		if len(entries) > 0 {
			found.setError(u.history.removeEntries(found))
		}
		return nil
	}
	return uploaded
}

func sumPixelBytes(files []*file) (size int64) {
	for _, member := range selectFiles(files, mayHavePixels) {
		size += member.size
	}
	return size
}

// uploadWatchedGroup is uploadGroup without the files that were deleted after an earlier upload.
func (u *uploader) uploadWatchedGroup(ctx context.Context, slides []*slide) error {
	tiles := make([][]*file, len(slides))
	var uploaded []*file
	for index, found := range slides {
		tiles[index], uploaded = found.listTiles(), append(uploaded, u.findUploadedFiles(ctx, found)...)
	}
	if err := u.runBatches(ctx, uploaded, u.compareFiles); err != nil {
		return err
	}
	// A delete from now on fails this attempt, and the next one skips the slide.
	for _, member := range uploaded {
		member.wasUploaded = true
	}
	for _, found := range slides {
		if found.isDeleted = slices.ContainsFunc(found.files, isAbsent); found.isDeleted {
			isShared := !found.isOneSpecimen()
			found.withheldReason = errDeleted
			found.files = slices.DeleteFunc(found.files, func(member *file) bool { return !isShared || isAbsent(member) })
			u.AddNotice("skipped %q, because %v", found.name, errDeleted)
		}
	}
	err := u.uploadGroup(ctx, slides)
	for index, found := range slides {
		if errors.Is(found.getError(), errDeleted) {
			u.AddNotice("skipped %q, because %v", found.name, errDeleted)
		}
		isStored := err == nil && found.getError() == nil && !found.isDeleted
		if err := u.history.recordFiles(tiles[index], time.Now(), func(member *file) bool { return isStored || member.isSent || member.wasUploaded }); err != nil {
			u.AddNotice("a restart may upload %q again: %v", found.name, err)
		}
	}
	return err
}
