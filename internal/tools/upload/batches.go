package upload

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"stripeseal/internal/tools/s3client"
)

// This file divides files into the batches of one request each.

const (
	// maxBatchSize and one more member stay within the gateway's 32 MiB for an archive with a digest.
	maxBatchSize       = 23 << 20
	requestConcurrency = 4
	// memberOverhead bounds a member's tar headers and padding, apart from its key.
	memberOverhead = 2560
)

func sumMemberSizes(files []*file) (size int64) {
	for _, member := range files {
		size += member.size + int64(len(member.key)) + memberOverhead
	}
	return size
}

type batchFunction func(context.Context, []*file) error

// runBatches divides files into batches of about equal size. A large file is a batch of its own.
func (u *uploader) runBatches(ctx context.Context, files []*file, process batchFunction) error {
	tasks, ctx := errgroup.WithContext(ctx)
	startBatch := func(batch []*file) {
		u.requestSlots <- struct{}{}
		tasks.Go(func() error {
			defer func() { <-u.requestSlots }()
			return runBatch(ctx, batch, process)
		})
	}
	small := selectFiles(files, func(member *file) bool { return !member.isLarge() })
	totalSize := sumMemberSizes(small)
	targetSize, size, start := totalSize/(totalSize/maxBatchSize+1), int64(0), 0
	for index := range small {
		if size += sumMemberSizes(small[index : index+1]); size >= targetSize || index == len(small)-1 {
			startBatch(small[start : index+1])
			size, start = 0, index+1
		}
	}
	for batch := range slices.Chunk(selectFiles(files, (*file).isLarge), 1) {
		startBatch(batch)
	}
	return tasks.Wait()
}

// runBatch attributes a denial to its slide, so that the other slides continue.
func runBatch(ctx context.Context, batch []*file, process batchFunction) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	err := process(ctx, batch)
	if !s3client.IsDenied(err) {
		return err
	}
	bySlide := map[*slide][]*file{}
	for _, member := range batch {
		bySlide[member.slide] = append(bySlide[member.slide], member)
	}
	for owner, members := range bySlide {
		if len(bySlide) == 1 {
			owner.setError(err)
		} else if err := runBatch(ctx, members, process); err != nil {
			return err
		}
	}
	return nil
}
