package upload

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/sourcefile"
)

// The parts are those of the AWS CLI, so that both give a file the same ETag.
const (
	minPartSize  = 8 << 20
	maxPartCount = 10_000
)

func (f *file) isLarge() bool { return f.size >= minPartSize }

// visitParts calls visit concurrently, each time with one of slots, and sets f.etag. An error of the file is also set in its slide.
func (f *file) visitParts(parent context.Context, slots chan struct{}, visit func(ctx context.Context, index int, content, digest []byte) error) error {
	input, err := sourcefile.Open(f.path)
	if err == nil {
		defer input.Close()
		err = f.checkEnd(io.NewSectionReader(input, 0, f.size))
	}
	if f.setError(err); err != nil {
		return err
	}
	partSize := minPartSize
	for divideRoundingUp(int(f.size), partSize) > maxPartCount {
		partSize *= 2
	}
	digests := make([][]byte, divideRoundingUp(int(f.size), partSize))
	tasks, ctx := errgroup.WithContext(parent)
	tasks.SetLimit(requestConcurrency)
	for index := 0; index < len(digests) && ctx.Err() == nil; index++ {
		tasks.Go(func() error {
			slots <- struct{}{}
			defer func() { <-slots }()
			if err := ctx.Err(); err != nil {
				return err
			}
			content := make([]byte, min(partSize, int(f.size)-index*partSize))
			if _, err := input.ReadAt(content, int64(index*partSize)); err != nil {
				f.setError(err)
				return err
			}
			digests[index] = new(md5.Sum(content))[:]
			return visit(ctx, index, content, digests[index])
		})
	}
	if err := cmp.Or(tasks.Wait(), parent.Err()); err != nil {
		return err
	}
	if info, err := input.Stat(); err != nil || newFileVersion(f.key, info) != f.fileVersion {
		f.setError(cmp.Or(err, errUnfinished))
	}
	f.etag = fmt.Sprintf("%x-%d", md5.Sum(bytes.Join(digests, nil)), len(digests))
	return f.slide.getError()
}

// sendLargeFile returns only the errors that are not those of the slide.
func (u *uploader) sendLargeFile(ctx context.Context, large *file) error {
	upload, err := u.bucket.CreateUpload(ctx, large.key, tile.GetContentType(large.key))
	if err != nil {
		return err
	}
	if err = large.visitParts(ctx, u.bodySlots, upload.SendPart); err == nil {
		var replacedETag string
		if isLost(large) {
			replacedETag = large.etag
		}
		err = upload.CompleteUpload(ctx, replacedETag)
	}
	if err != nil {
		upload.AbortUpload(ctx)
	}
	if large.slide.getError() != nil {
		err = nil
	}
	return err
}
