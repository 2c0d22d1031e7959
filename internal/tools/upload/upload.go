// Package upload copies a scanner's slides through the S3 port, and completes them. It builds on every platform.
package upload

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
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
	// It is then the only evidence that a slide is finished. If it is empty, _SUCCESS is one kind of evidence.
	Marker  string
	Watches bool
	// HistoryDirectory exists. A watch records in it what it has uploaded from Directory to this destination.
	HistoryDirectory string
	// IsRenamed states that a slide gets its name only once it is finished, and IsSparse that blank tiles are omitted.
	IsRenamed, IsSparse bool
}

type uploader struct {
	Config
	progress.Tracker
	bucket  *s3client.Bucket
	history history
	// requestSlots bounds the batches in progress, and bodySlots the archives and parts that share the link and the memory.
	requestSlots, bodySlots chan struct{}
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
	root := source{path: path, isRoot: true, markerPattern: cmp.Or(config.Marker, tile.CompletionMarker)}
	if config.Prefix != "" {
		root.name = strings.TrimSuffix(config.Prefix, "/") + "/"
	}
	if isZarrDirectory(path) {
		root.layout = layoutZarr
	}
	u := &uploader{Config: config, Tracker: progress.Tracker{Observer: observer}, bucket: bucket, history: history{directory: config.HistoryDirectory}}
	u.requestSlots, u.bodySlots = make(chan struct{}, requestConcurrency), make(chan struct{}, requestConcurrency)
	if config.Watches {
		u.watchDirectory(ctx, root)
		return u.Summary, nil
	}
	if err := u.uploadTree(ctx, root); err != nil {
		return u.Summary, fmt.Errorf("%w; repeat the command to resume", err)
	}
	return u.Summary, ctx.Err()
}

// uploadTree uploads a directory after all slides inside it.
func (u *uploader) uploadTree(parent context.Context, root source) error {
	unfinished, parentsByDepth := &unfinishedSet{}, map[int][]*slide{}
	runWave := func(addSlides func(add func(*slide) bool)) error {
		groups, ctx := errgroup.WithContext(parent)
		queue := u.newGroupQueue(groups, func(slides []*slide) error {
			defer unfinished.addFailures(slides)
			return u.uploadGroup(ctx, slides)
		})
		addSlides(func(found *slide) bool {
			if unfinished.withholdMarker(found); len(found.files) > 0 {
				found.setError(u.checkFinished(found))
			}
			if len(found.temporaryPaths) > 0 && found.getError() == nil {
				u.AddFailure(found.temporaryPaths[0], errTemporary)
			}
			queue.addSlide(found)
			return ctx.Err() == nil
		})
		queue.startGroup()
		return groups.Wait()
	}
	err := runWave(func(add func(*slide) bool) {
		root.visitSlides(func(source) bool { return false }, func(found *slide) bool {
			if depth := strings.Count(found.name, "/"); len(found.children) > 0 && len(found.files) > 0 {
				parentsByDepth[depth] = append(parentsByDepth[depth], found)
				return true
			}
			return add(found)
		})
	})
	for _, depth := range slices.Backward(slices.Sorted(maps.Keys(parentsByDepth))) {
		if err == nil && parent.Err() == nil {
			err = runWave(func(add func(*slide) bool) { slices.Values(parentsByDepth[depth])(add) })
		}
	}
	return err
}

// groupQueue lets small slides share their requests.
type groupQueue struct {
	*uploader
	groups      *errgroup.Group
	process     func([]*slide) error
	pending     []*slide
	pendingSize int64
}

func (u *uploader) newGroupQueue(groups *errgroup.Group, process func([]*slide) error) *groupQueue {
	groups.SetLimit(requestConcurrency)
	return &groupQueue{uploader: u, groups: groups, process: process}
}

func (q *groupQueue) addSlide(found *slide) {
	q.AddProgress(len(found.files), 0, 0)
	if q.pending, q.pendingSize = append(q.pending, found), q.pendingSize+sumMemberSizes(found.files); q.pendingSize >= maxBatchSize/2 {
		q.startGroup()
	}
}

func (q *groupQueue) startGroup() {
	if slides := q.pending; len(slides) > 0 {
		q.pending, q.pendingSize = nil, 0
		q.groups.Go(func() error { return q.process(slides) })
	}
}
