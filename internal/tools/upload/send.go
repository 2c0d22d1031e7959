package upload

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
	"stripeseal/internal/tools/sourcefile"
)

var errUnfinished = errors.New("it is truncated or still being written")

// selectFiles returns the files of the slides without an error that isSelected accepts.
func selectFiles(files []*file, isSelected func(*file) bool) []*file {
	return slices.DeleteFunc(slices.Clone(files), func(member *file) bool { return member.slide.getError() != nil || !isSelected(member) })
}

func isAbsent(member *file) bool { return member.comparison == tile.ComparisonAbsent }

func isLost(member *file) bool {
	return member.comparison == tile.ComparisonLost || isUnknown(member)
}

// uploadGroup sends nothing of a slide if one of its keys has other content, or if it has stored tiles without a file.
func (u *uploader) uploadGroup(ctx context.Context, slides []*slide) error {
	var files, unmarked []*file
	var directories []*markedDirectory
	for _, found := range slides {
		if !u.IsSparse {
			found.setError(found.checkConcatenations())
		}
		files, unmarked = append(files, found.listTiles()...), append(unmarked, found.planMarkers()...)
		directories = append(directories, found.directories...)
	}
	if err := u.readStates(ctx, directories); err != nil {
		return err
	} else if err := u.runBatches(ctx, files, u.compareFiles); err != nil {
		return err
	} else if err := u.checkTileCounts(ctx, directories); err != nil {
		return err
	} else if err := u.checkSubdirectories(ctx, slides); err != nil {
		return err
	}
	if err := u.runBatches(ctx, selectFiles(files, func(member *file) bool { return !isAbsent(member) }), u.checkStoredFiles); err != nil {
		return err
	}
	for _, found := range slides {
		found.checkIdentity()
	}
	for _, step := range []struct {
		isSelected func(*file) bool
		process    batchFunction
	}{
		{isUnknown, u.checkUnknownFiles},
		{isLost, u.sendFiles},
		{func(member *file) bool { return isAbsent(member) && !tile.IsDescriptor(member.key) }, u.sendFiles},
		{func(member *file) bool { return isAbsent(member) && tile.IsDescriptor(member.key) }, u.sendFiles},
	} {
		if err := u.runBatches(ctx, selectFiles(files, step.isSelected), step.process); err != nil {
			return err
		}
	}
	for _, directory := range directories {
		if directory.isLeftOut {
			unmarked = slices.Concat(unmarked, directory.files, directory.outerFiles)
		}
	}
	if err := u.runBatches(ctx, unmarked, u.verifyFiles); err != nil {
		return err
	} else if err := u.checkSubdirectories(ctx, slides); err != nil { // Of two concurrent uploads, the later one finds the other.
		return err
	}
	if err := u.completeSlides(ctx, slides); err != nil {
		return err
	}
	for _, found := range slides {
		if err := found.getError(); u.Watches && errors.Is(err, errUnfinished) {
			u.AddNotice("waiting for %q: %v", found.name, err)
		} else if err != nil {
			u.AddFailure(found.path, errors.New(err.Error())) // The path of the file remains in the message.
			u.AddSummary(progress.Summary{FailureCount: int64(max(len(found.files)-1, 0))})
		}
	}
	return nil
}

func (u *uploader) compareFiles(ctx context.Context, batch []*file) error {
	pairs := make([]string, 0, 2*len(batch))
	for _, member := range batch {
		pairs = append(pairs, member.key, cmp.Or(member.etag, "unknown"))
	}
	comparisons, err := u.bucket.CompareETags(ctx, pairs)
	for index, comparison := range comparisons {
		if batch[index].comparison = comparison; batch[index].wasUploaded && isAbsent(batch[index]) {
			batch[index].slide.setError(errDeleted)
		}
	}
	return err
}

func (u *uploader) verifyFiles(ctx context.Context, batch []*file) error {
	if err := u.compareFiles(ctx, batch); err != nil {
		return err
	}
	for _, member := range batch {
		if isLost(member) {
			member.slide.setError(fmt.Errorf("%q is unreadable in the cluster", member.key))
		}
		member.checkComparison()
	}
	return nil
}

// checkComparison follows a comparison of a file that was stored.
func (f *file) checkComparison() {
	if isAbsent(f) {
		f.slide.setError(fmt.Errorf("%q was deleted during the upload", f.key))
	} else if f.comparison != tile.ComparisonEqual && !isLost(f) {
		f.slide.setError(fmt.Errorf("%q is stored with another ETag; upload to another prefix, or delete the stored slide first", f.key))
	}
}

// computeETags sets the etag of each file, or the error of its slide.
func (u *uploader) computeETags(ctx context.Context, batch []*file) {
	sourcefile.RunConcurrently(len(batch), func(index int) {
		if member := batch[index]; member.isLarge() {
			member.slide.setError(member.visitParts(ctx, u.bodySlots, func(context.Context, int, []byte, []byte) error { return nil }))
		} else {
			member.readContent()
		}
	})
}

func (u *uploader) checkStoredFiles(ctx context.Context, batch []*file) error {
	u.computeETags(ctx, batch)
	if err := u.compareFiles(ctx, batch); err != nil {
		return err
	}
	for _, member := range batch {
		member.checkComparison()
	}
	equal := selectFiles(batch, func(member *file) bool { return member.comparison == tile.ComparisonEqual })
	u.AddSummary(progress.Summary{CurrentCount: int64(len(equal))})
	return nil
}

// readContent sets f.etag, or the error of the slide. A marker that the uploader adds has no path.
func (f *file) readContent() []byte {
	content := make([]byte, f.size, f.size+1)
	if f.path != "" {
		err := sourcefile.Read(f.path, content)
		if err == nil {
			err = f.checkEnd(newSection(content))
		}
		f.setError(err)
	}
	f.etag = fmt.Sprintf("%x", md5.Sum(content))
	return content
}

func (f *file) setError(err error) {
	if err != nil {
		f.slide.setError(fmt.Errorf("%q: %w", f.path, progress.RemovePath(err)))
	}
}

// sendFiles repeats only the files that a failed attempt has not stored. It overwrites only unreadable ones, so that of
// two scanners that use one name, at most one succeeds. The verification finds any that differ.
func (u *uploader) sendFiles(ctx context.Context, batch []*file) (err error) {
	if batch[0].isLarge() {
		err = u.sendLargeFile(ctx, batch[0])
	} else {
		u.bodySlots <- struct{}{}
		defer func() { <-u.bodySlots }()
		isNeeded := isAbsent
		if isLost(batch[0]) {
			isNeeded = isLost
		}
		err = u.bucket.ExtractArchive(s3client.WithSlide(ctx, batch[0].key, batch[len(batch)-1].key), isLost(batch[0]), func(isRetry bool) ([]byte, error) {
			if isRetry {
				if err := u.compareFiles(ctx, batch); err != nil {
					return nil, err
				}
			}
			return buildArchive(selectFiles(batch, isNeeded))
		})
		if s3client.IsDenied(err) && u.compareFiles(ctx, batch) == nil {
			for _, member := range selectFiles(batch, func(member *file) bool { return member.comparison == tile.ComparisonDifferent }) {
				member.checkComparison()
			}
		}
	}
	var copied progress.Summary
	for _, member := range selectFiles(batch, func(*file) bool { return err == nil }) {
		member.isSent = true
		copied.Add(progress.Summary{CopiedCount: 1, CopiedBytes: member.size})
	}
	u.AddSummary(copied)
	return err
}

// buildArchive leaves out the slides with an error, and returns nil if no file remains.
func buildArchive(batch []*file) ([]byte, error) {
	contents := make([][]byte, len(batch))
	sourcefile.RunConcurrently(len(batch), func(index int) { contents[index] = batch[index].readContent() })
	buffer := bytes.NewBuffer(make([]byte, 0, sumMemberSizes(batch)))
	archive := tar.NewWriter(buffer)
	for index, member := range batch {
		if member.slide.getError() != nil {
			continue
		}
		header := &tar.Header{Name: member.key, Size: member.size}
		if member.slideVersion != "" {
			header.PAXRecords = map[string]string{tile.IfSlideVersionRecord: member.slideVersion}
		} else if isLost(member) {
			// A retention permits only this form of a repair.
			header.PAXRecords = map[string]string{tile.IfMatchRecord: member.etag}
			if isUnknown(member) {
				header.PAXRecords[tile.IfMatchRecord] = fmt.Sprintf("%x", tile.LostMD5)
			}
		}
		if err := archive.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := archive.Write(contents[index]); err != nil {
			return nil, err
		}
	}
	if buffer.Len() == 0 {
		return nil, nil
	}
	err := archive.Close()
	return buffer.Bytes(), err
}
