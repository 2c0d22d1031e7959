package transfer

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
)

// importedSlides collects the keys of an import that completes its slides.
type importedSlides struct {
	slides tile.SlideSet
	tileCounts
}

// tileCounts has the tiles that the cluster counts in each directory, without its own marker.
type tileCounts map[string]directoryCount

type directoryCount struct {
	// partCount is the parts of an image, which tileCount leaves out.
	tileCount, partCount int64
	// hasObject means that the directory's own key, which ends in a slash, is among the tiles.
	hasObject bool
}

// AddKey is as in tile.SlideSet.
func (s *importedSlides) AddKey(prefix, key string) {
	if s.slides.AddKey(prefix, key); !tile.IsCompletionMarker(key) {
		s.countKey(key)
	}
}

// countKey counts a marker only in the slides around its own.
func (c tileCounts) countKey(key string) {
	directory, _ := path.Split(key)
	if !tile.IsCompletionMarker(key) {
		c.addCounts(directory, directoryCount{tileCount: 1, hasObject: key == directory})
	}
	for tile.GetLocalityPrefix(directory) != directory {
		directory, _ = path.Split(directory[:len(directory)-1])
		c.addCounts(directory, directoryCount{tileCount: 1})
	}
	for _, image := range listImagesOfPart(key) {
		c.addCounts(image, directoryCount{partCount: 1})
	}
}

func (c tileCounts) addCounts(directory string, added directoryCount) {
	sum := c[directory]
	c[directory] = directoryCount{sum.tileCount + added.tileCount, sum.partCount + added.partCount, sum.hasObject || added.hasObject}
}

// checkCount follows the read of state. It accepts the directory objects that a mount or an S3 browser has added.
func (c tileCounts) checkCount(ctx context.Context, store Store, bucket, slide string, state client.SlideState) error {
	otherCount := state.TileCount - c[slide].tileCount
	if otherCount > 0 {
		var keys []string
		for directory, count := range c {
			if !count.hasObject && strings.HasPrefix(directory, slide) && tile.GetLocalityPrefix(directory) == tile.GetLocalityPrefix(slide) {
				keys = append(keys, directory)
			}
		}
		for _, result := range store.GetBatch(ctx, bucket, keys) {
			if result.Err == nil && result.Info.Size == 0 {
				otherCount--
			}
		}
	}
	if otherCount != 0 {
		return fmt.Errorf("the slide has %d stored tiles, but %d were imported", state.TileCount, c[slide].tileCount)
	} else if !tile.IsZarrDirectory(slide) {
		return nil
	}
	var partCount int64
	err := visitStoredParts(ctx, store, Location{Bucket: bucket}, "", slide, func(*client.Info) { partCount++ })
	if errors.Is(err, client.ErrDenied) {
		return nil // A credential without the verb list can read only the state.
	} else if err == nil && partCount != c[slide].partCount {
		err = fmt.Errorf("the named directories of the slide have %d stored tiles, but %d were imported", partCount, c[slide].partCount)
	}
	return err
}

// ImportSlides is Import, and then completes the slides unless any file has failed, or a slide has other tiles than its files.
func ImportSlides(ctx context.Context, store Store, inputDirectory string, destination Location, observer progress.Observer) (progress.Summary, error) {
	imported := &importedSlides{slides: tile.SlideSet{}, tileCounts: tileCounts{}}
	summary, err := importDirectory(ctx, store, inputDirectory, destination, observer, imported)
	if err != nil {
		return summary, err
	}
	if summary.FailureCount > 0 {
		return summary, fmt.Errorf("no slide was completed, because %d files were not imported", summary.FailureCount)
	}
	for _, keys := range imported.slides.ListMarkers() {
		markers := make([]client.Tile, len(keys))
		for index, key := range keys {
			markers[index].Key = key
		}
		results, _ := runWithRetries(ctx, markers, func(markers []client.Tile) []client.Result {
			return imported.putMarkers(ctx, store, destination.Bucket, markers)
		})
		for index, result := range results {
			if result.Err != nil {
				err = errors.Join(err, fmt.Errorf("put %q: %w", keys[index], result.Err))
				continue
			}
			summary.CompletedCount++
			imported.countKey(keys[index])
		}
		if err != nil {
			return summary, err
		}
	}
	return summary, nil
}

// putMarkers makes one attempt for each marker whose slide has as many tiles as files. Nodes that are too old to count them
// get plain markers.
func (s *importedSlides) putMarkers(ctx context.Context, store Store, bucket string, markers []client.Tile) []client.Result {
	slides, results := make([]string, len(markers)), make([]client.Result, len(markers))
	for index, marker := range markers {
		slides[index], _ = tile.GetMarkedSlide(marker.Key)
	}
	states, err := store.ReadSlideStates(ctx, bucket, slides)
	if errors.Is(err, errors.ErrUnsupported) {
		return store.Upload(ctx, bucket, markers)
	} else if err != nil {
		return slices.Repeat([]client.Result{{Err: err}}, len(markers))
	}
	var verified []client.Tile
	var indexes []int
	for index, state := range states {
		if results[index].Err = s.checkCount(ctx, store, bucket, slides[index], state); results[index].Err != nil {
			continue
		}
		verified = append(verified, client.Tile{Key: markers[index].Key, Condition: client.Condition{IfSlideVersion: state.Version}})
		indexes = append(indexes, index)
	}
	for position, result := range store.Upload(ctx, bucket, verified) {
		results[indexes[position]] = result
	}
	return results
}

// verifyMarkers returns the marker files of slides that may be stored, and adds a failure for each other one. A marker that
// completes its slide needs as many stored tiles as files, and as the export has recorded.
func (i *importer) verifyMarkers(ctx context.Context, slides []string) (files []sourceFile, err error) {
	names := make([]string, len(slides))
	for index, slide := range slides {
		names[index], _ = tile.GetMarkedSlide(i.markers.markers[slide].key)
	}
	states, err := readSlideStates(ctx, i.store, i.destination.Bucket, names)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, client.ErrDenied) {
		return nil, fmt.Errorf("read the states of slides: %w", err)
	}
	for index, slide := range slides {
		file, count := i.markers.markers[slide], i.tileCounts[names[index]].tileCount
		partCount := i.tileCounts[names[index]].partCount
		var failure error
		switch {
		case i.markers.hasFailure(slide):
			failure = errIncompleteSlide
		case file.isStaleMarker():
		case file.record != nil && file.record.TileCount > count:
			failure = fmt.Errorf("the slide was exported with %d tiles, but has %d files", file.record.TileCount, count)
		case file.record != nil && file.record.ImagePartCount > partCount && mayHaveParts(names[index], i.destination.getDirectory().Prefix):
			failure = fmt.Errorf("the slide was exported with %d files in its descriptor or named directories, but has %d", file.record.ImagePartCount, partCount)
		case err == nil && states[index].TileCount != unknownTileCount:
			failure, file.condition.IfSlideVersion = i.tileCounts.checkCount(ctx, i.store, i.destination.Bucket, names[index], states[index]), states[index].Version
		}
		if failure != nil {
			i.AddProgress(1, 0, 0)
			i.AddFailure(file.path, failure)
		} else {
			files = append(files, file)
		}
	}
	return files, nil
}
