// Package upload copies a scanner's slides through the S3 port, and completes them. It builds on every platform.
package upload

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
	"stripeseal/internal/tools/s3client"
)

// Config describes an upload.
type Config struct {
	Directory, Prefix string
	// Marker is the name of the scanner's marker file. With a *, it is beside the slide, whose name replaces the *.
	Marker  string
	Watches bool
	// IsRenamed states that a slide gets its name only once it is finished, and IsSparse that blank tiles are omitted.
	IsRenamed, IsSparse bool
}

type uploader struct {
	Config
	progress.Tracker
	bucket *s3client.Bucket
	// requestSlots bounds the batches and parts in memory.
	requestSlots chan struct{}
}

// SendSlides creates the bucket if needed. A nil error does not imply that Summary.FailureCount is zero.
func SendSlides(ctx context.Context, bucket *s3client.Bucket, config Config, observer progress.Observer) (progress.Summary, error) {
	// A gateway cleans the names in an archive, which would then differ from the compared keys.
	if name := strings.TrimSuffix(config.Prefix, "/"); config.Prefix != "" && (!fs.ValidPath(name) || name == ".") {
		return progress.Summary{}, fmt.Errorf("the prefix %q has . or .. or an empty name between slashes", config.Prefix)
	} else if strings.HasSuffix(name+"/", tile.DeepZoomSuffix) && !config.IsSparse {
		return progress.Summary{}, fmt.Errorf("the prefix %q is a Deep Zoom slide; upload the directory that also has its descriptor, or pass --sparse", config.Prefix)
	}
	path, err := filepath.Abs(config.Directory)
	if err == nil {
		_, err = os.ReadDir(path)
	}
	if err == nil {
		err = bucket.EnsureBucket(ctx)
	}
	if err != nil {
		return progress.Summary{}, err
	}
	root := source{path: path, markerPattern: config.Marker}
	if config.Prefix != "" {
		root.name = strings.TrimSuffix(config.Prefix, "/") + "/"
	}
	if isZarrDirectory(path) {
		root.layout = layoutZarr
	}
	u := &uploader{Config: config, Tracker: progress.Tracker{Observer: observer}, bucket: bucket, requestSlots: make(chan struct{}, requestConcurrency)}
	if config.Watches {
		u.watchDirectory(ctx, root)
		return u.Summary, nil
	}
	err = u.uploadTree(ctx, root, func(source) bool { return false }, func(found *slide) bool {
		for _, path := range found.temporaryPaths {
			u.AddNotice("skipped %q, which has a temporary name", path)
		}
		if len(found.files) > 0 {
			found.setError(u.checkFinished(found))
		}
		return true
	})
	return u.Summary, err
}

// uploadTree uploads the slides that isSelected accepts. Small slides share their requests.
func (u *uploader) uploadTree(parent context.Context, root source, isSkipped func(source) bool, isSelected func(*slide) bool) error {
	groups, ctx := errgroup.WithContext(parent)
	groups.SetLimit(requestConcurrency)
	var pending []*slide
	var pendingSize int64
	startGroup := func() {
		slides := pending
		pending, pendingSize = nil, 0
		groups.Go(func() error { return u.uploadGroup(ctx, slides) })
	}
	root.visitSlides(isSkipped, func(found *slide) bool {
		if isSelected(found) {
			u.AddProgress(len(found.files), 0, 0)
			pending, pendingSize = append(pending, found), pendingSize+sumMemberSizes(found.files)
		}
		if pendingSize >= maxBatchSize/2 {
			startGroup()
		}
		return ctx.Err() == nil
	})
	startGroup()
	if err := groups.Wait(); err != nil {
		return fmt.Errorf("%w; repeat the command to resume", err)
	}
	return parent.Err()
}
