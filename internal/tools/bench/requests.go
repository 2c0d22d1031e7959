package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"stripeseal/client"
	"stripeseal/internal/tools/bench/target"
)

// worker holds the buffers of one request at a time.
type worker struct {
	random *rand.Rand
	tiles  []tileRef
	// states is the model's state of each tile before the request.
	states    []tileState
	keys      []string
	keyBuffer []byte
	keyEnds   []int
	payloads  []client.Tile
	sizes     []int
	errors    []error
}

// outcome counts the tiles of one request.
type outcome struct {
	successCount, refusalCount, errorCount int
	connectionErrorCount                   int
	byteCount                              int64
	firstError                             error
}

func (o *outcome) add(err error, tileCount, byteCount int) {
	switch {
	case err == nil:
		o.successCount += tileCount
		o.byteCount += int64(byteCount)
	case errors.Is(err, client.ErrRefused):
		o.refusalCount += tileCount
	case errors.Is(err, target.ErrConnectionFailed):
		o.connectionErrorCount += tileCount
		fallthrough
	default:
		o.errorCount += tileCount
	}
	if o.firstError == nil {
		o.firstError = err
	}
}

// executor sends the request for w.tiles and updates or checks the model.
type executor func(ctx context.Context, w *worker) outcome

// buildKeys sets w.keys with one allocation, and resizes w.errors and w.sizes.
func (r *Runner) buildKeys(w *worker) {
	w.keyBuffer, w.keyEnds, w.keys = w.keyBuffer[:0], w.keyEnds[:0], w.keys[:0]
	for _, tile := range w.tiles {
		w.keyBuffer = r.dataset.AppendKey(w.keyBuffer, tile.slide.number, tile.index)
		w.keyEnds = append(w.keyEnds, len(w.keyBuffer))
	}
	joined, start := string(w.keyBuffer), 0
	for _, end := range w.keyEnds {
		w.keys, start = append(w.keys, joined[start:end]), end
	}
	w.errors = slices.Grow(w.errors[:0], len(w.tiles))[:len(w.tiles)]
	w.sizes = slices.Grow(w.sizes[:0], len(w.tiles))[:len(w.tiles)]
}

// beginMutations keeps the tiles for which begin succeeds, and builds their keys.
func (r *Runner) beginMutations(w *worker, begin func(tileRef) (tileState, bool)) {
	selected := w.tiles
	w.tiles, w.states = w.tiles[:0], w.states[:0]
	for _, tile := range selected {
		if previous, isBegun := begin(tile); isBegun {
			w.tiles, w.states = append(w.tiles, tile), append(w.states, previous)
		}
	}
	r.buildKeys(w)
}

func endMutation(tile tileRef, previous tileState, err error) {
	switch {
	case err == nil:
		tile.acknowledge()
	case errors.Is(err, client.ErrRefused):
		tile.storeState(previous | refused)
	default:
		tile.abandon()
	}
}

func (r *Runner) beginPuts(w *worker) {
	r.beginMutations(w, tileRef.beginPut)
	w.payloads = w.payloads[:0]
	for index, tile := range w.tiles {
		content := r.dataset.GetContent(tile.slide.number, tile.index, w.states[index].getSentVersion()+1)
		w.payloads = append(w.payloads, client.Tile{Key: w.keys[index], Data: content})
	}
}

// endPuts updates the model from w.errors, and publishes the slides that are then complete.
func (r *Runner) endPuts(w *worker) (result outcome) {
	newCount := 0
	for index, tile := range w.tiles {
		endMutation(tile, w.states[index], w.errors[index])
		result.add(w.errors[index], 1, len(w.payloads[index].Data))
		if w.states[index] == 0 {
			newCount++
		}
		if newCount > 0 && (index+1 == len(w.tiles) || w.tiles[index+1].slide != tile.slide) {
			r.slides.markWritten(tile.slide, newCount)
			newCount = 0
		}
	}
	return result
}

func (r *Runner) putTiles(ctx context.Context, w *worker, mode Mode) outcome {
	if r.beginPuts(w); len(w.tiles) > 0 {
		r.target.PutTiles(ctx, w.payloads, mode == ModeUpload, w.errors)
	}
	return r.endPuts(w)
}

// fillTiles is putTiles for data that a workload depends on. It repeats failed puts with the same
// content, and calls abort if they cannot succeed. The outcome counts each failed attempt.
func (r *Runner) fillTiles(ctx context.Context, w *worker, mode Mode, abort context.CancelCauseFunc) outcome {
	const retryTimeout, retryDelay = time.Minute, 100 * time.Millisecond
	deadline := time.Now().Add(retryTimeout)
	r.beginPuts(w)
	var attempts outcome
	for pending := w.payloads; len(pending) > 0; {
		errs := w.errors[:len(pending)]
		r.target.PutTiles(ctx, pending, mode == ModeUpload, errs)
		var failed []client.Tile
		var lastError error
		for index, err := range errs {
			if attempts.add(err, 1, len(pending[index].Data)); err != nil {
				failed, lastError = append(failed, pending[index]), err
			}
		}
		if pending = failed; lastError != nil && (!isTransient(lastError) || time.Now().After(deadline) || sleep(ctx, retryDelay) != nil) {
			abort(fmt.Errorf("write the slides: %w", lastError))
			return attempts
		}
	}
	clear(w.errors)
	r.endPuts(w)
	return attempts
}

func isTransient(err error) bool {
	permanentErrors := []error{client.ErrFull, client.ErrInvalid, client.ErrDenied, client.ErrNoSuchBucket, client.ErrNotFound}
	return !slices.ContainsFunc(permanentErrors, func(permanent error) bool { return errors.Is(err, permanent) })
}

func (r *Runner) deleteTiles(ctx context.Context, w *worker) (result outcome) {
	if r.beginMutations(w, tileRef.beginFirstDelete); len(w.tiles) == 0 {
		return result
	}
	r.target.DeleteTiles(ctx, w.keys, w.errors)
	for index, tile := range w.tiles {
		endMutation(tile, w.states[index], w.errors[index])
		result.add(w.errors[index], 1, 0)
	}
	return result
}

// deleteSlide deletes the prefix of the slide of w.tiles[0]. After any error, each tile may or
// may not be deleted.
func (r *Runner) deleteSlide(ctx context.Context, w *worker) (result outcome) {
	deleted, existingCount := w.tiles[0].slide, 0
	for index := 0; index < len(deleted.states); {
		previous, isBegun := tileRef{deleted, index}.beginDelete()
		if !isBegun { // A wave's delete of this tile is in flight.
			time.Sleep(time.Millisecond)
			continue
		}
		if index++; previous.mayExist() {
			existingCount++
		}
	}
	deletePrefix := r.target.DeletePrefix
	if r.config.Expiry == "pages" {
		deletePrefix = r.deletePages
	}
	err := deletePrefix(ctx, r.dataset.GetPrefix(deleted.number))
	for index := range deleted.states {
		if err == nil {
			tileRef{deleted, index}.acknowledge()
		} else {
			tileRef{deleted, index}.abandon()
		}
	}
	result.add(err, existingCount, 0)
	return result
}

// deletePages lists the first page of prefix and deletes its tiles, until none is left.
func (r *Runner) deletePages(ctx context.Context, prefix string) error {
	for {
		tiles, isTruncated, err := r.target.ListPage(ctx, prefix, "")
		if err != nil || len(tiles) == 0 {
			return err
		}
		keys, errs := make([]string, len(tiles)), make([]error, len(tiles))
		for index := range tiles {
			keys[index] = tiles[index].Key
		}
		r.target.DeleteTiles(ctx, keys, errs)
		if err := cmp.Or(errs...); err != nil || !isTruncated {
			return err
		}
	}
}

// getTiles reads and verifies tiles. In ModeSingle, each has its own concurrent call.
func (r *Runner) getTiles(ctx context.Context, w *worker, mode Mode) outcome {
	return r.getTilesFrom(ctx, r.target, w, mode)
}

func (r *Runner) getTilesFrom(ctx context.Context, store target.Target, w *worker, mode Mode) (result outcome) {
	r.buildKeys(w)
	w.states = w.states[:0]
	for _, tile := range w.tiles {
		w.states = append(w.states, tile.loadState())
	}
	check := func(index int, data []byte, err error) {
		if w.errors[index] = nil; err != nil && !errors.Is(err, client.ErrNotFound) {
			w.errors[index] = err
		} else if problem := r.checkRead(w.tiles[index], w.states[index], data, err == nil); problem != "" {
			r.recordWrongAnswer(fmt.Sprintf("get %q: %s", w.keys[index], problem))
		}
		w.sizes[index] = len(data)
	}
	if mode != ModeSingle || len(w.tiles) == 1 {
		store.GetTiles(ctx, w.keys, check)
	} else {
		var calls sync.WaitGroup
		for index := range w.keys {
			calls.Go(func() {
				store.GetTiles(ctx, w.keys[index:index+1], func(_ int, data []byte, err error) { check(index, data, err) })
			})
		}
		calls.Wait()
	}
	for index, err := range w.errors {
		result.add(err, 1, w.sizes[index])
	}
	return result
}

// checkRead describes how an answer contradicts the model, or returns "". before is the tile's
// state at the start of the read.
func (r *Runner) checkRead(tile tileRef, before tileState, data []byte, isFound bool) string {
	after := tile.loadState()
	if !isFound {
		if before.getAckedVersion() > 0 && after&deleteSent == 0 {
			return "an acknowledged tile is missing"
		}
		return ""
	}
	if before&deleteAcked != 0 {
		return "a deleted tile is present"
	}
	if after.getSentVersion() == 0 {
		return "a tile that was refused or never written is present"
	}
	for version := after.getSentVersion(); version > 0; version-- {
		if !bytes.Equal(data, r.dataset.GetContent(tile.slide.number, tile.index, version)) {
			continue
		}
		if version < before.getAckedVersion() {
			return fmt.Sprintf("stale version %d, expected %d", version, before.getAckedVersion())
		}
		return ""
	}
	return fmt.Sprintf("corrupt content of %d bytes", len(data))
}

// sortIndexesByKey returns the indexes of a slide's tiles in key order, which all slides share.
func (r *Runner) sortIndexesByKey() []int {
	keys, indexes := make([]string, r.config.SlideTileCount), make([]int, r.config.SlideTileCount)
	for index := range indexes {
		keys[index], indexes[index] = r.dataset.GetKey(0, index), index
	}
	slices.SortFunc(indexes, func(left, right int) int { return strings.Compare(keys[left], keys[right]) })
	return indexes
}

// listPage lists a random page of the unmodified slide of w.tiles[0], and verifies it.
func (r *Runner) listPage(ctx context.Context, w *worker, keyOrder []int) (result outcome) {
	number := w.tiles[0].slide.number
	start := w.random.IntN((len(keyOrder)+target.PageSize-1)/target.PageSize) * target.PageSize
	prefix, startAfter, expected := r.dataset.GetPrefix(number), "", keyOrder[start:]
	if start > 0 {
		startAfter = r.dataset.GetKey(number, keyOrder[start-1])
	}
	tiles, isTruncated, err := r.target.ListPage(ctx, prefix, startAfter)
	if result.add(err, cmp.Or(len(tiles), target.PageSize), 0); err != nil {
		return result
	}
	if len(tiles) > len(expected) || !isTruncated && len(tiles) < len(expected) {
		r.recordWrongAnswer(fmt.Sprintf("list %q after %q: %d tiles, expected %d", prefix, startAfter, len(tiles), len(expected)))
		return result
	}
	for position, listed := range tiles {
		w.keyBuffer = r.dataset.AppendKey(w.keyBuffer[:0], number, expected[position])
		size := len(r.dataset.GetContent(number, expected[position], 1))
		if listed.Key != string(w.keyBuffer) || listed.Size != size {
			r.recordWrongAnswer(fmt.Sprintf("list %q: %q of %d bytes, expected %q of %d bytes", prefix, listed.Key, listed.Size, w.keyBuffer, size))
			break
		}
	}
	return result
}
