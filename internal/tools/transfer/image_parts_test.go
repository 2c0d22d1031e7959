package transfer

import (
	"context"
	"os"
	"path/filepath"
	"sync"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/monitoring/status"
)

// These tests show that a copy completes no image whose descriptor or named directories differ from the source's.

// putImage stores a tile of slide, parts, and then the marker.
func (p *sitePair) putImage(content, slide string, parts ...string) {
	p.putTiles(p.main, content, append(parts, slide+"0/0")...)
	p.putTiles(p.main, "", slide+tile.CompletionMarker)
}

func (p *sitePair) putWholeImages() {
	p.putImage("first", "whole.zarr/", "whole.zarr/s0/0", "whole.zarr/labels/0")
	p.putImage("first", "whole_files/", "whole.dzi")
}

// rewritingStore calls rewrite before it reads the first states, which follows the downloads of an export's tiles.
type rewritingStore struct {
	Store
	rewrite func()
}

func (s rewritingStore) ReadSlideStates(ctx context.Context, bucket string, slides []string) ([]client.SlideState, error) {
	s.rewrite()
	return s.Store.ReadSlideStates(ctx, bucket, slides)
}

func testExportCompletesNoOtherParts(p *sitePair) {
	p.putWholeImages()
	for _, name := range []string{"rewritten", "partial"} {
		p.putImage("first", name+".zarr/", name+".zarr/s0/0", name+".zarr/s0/1")
		p.putImage("first", name+"_files/", name+".dzi")
	}
	p.putImage("first", "larger.zarr/", "larger.zarr/s0/0")
	store := rewritingStore{p.main.store, sync.OnceFunc(func() {
		p.putTiles(p.main, "second", "rewritten.zarr/s0/1", "rewritten.dzi")
		p.putTiles(p.main, "", "rewritten.zarr/_SUCCESS", "rewritten_files/_SUCCESS")
	})}
	directory, location := p.t.TempDir(), Location{Bucket: p.bucket}
	_, err := Export(p.t.Context(), store, location, directory, recordFailures(map[string]string{}))
	requireNoError(p.t, err, os.Remove(filepath.Join(directory, "partial.zarr/s0/1")), os.Remove(filepath.Join(directory, "partial.dzi")))
	requireNoError(p.t, p.backup.store.CreateBucket(p.t.Context(), p.bucket))
	p.putTiles(p.backup, "other", "larger.zarr/s1/0", "whole.zarr/labels/1")
	p.putTiles(p.backup, "", "whole.zarr/s0/")
	failures := map[string]string{}
	_, err = Import(p.t.Context(), p.backup.store, directory, location, recordFailures(failures))
	requireNoError(p.t, err)
	if p.requireComplete("whole.zarr/", "whole_files/"); len(failures) != 3 {
		p.t.Fatalf("the failures are %q, expected the markers of the partial and the larger images", failures)
	}
}

// rescanImages leaves the backup with a chunk and a descriptor that the complete images of the main site lack.
func (p *sitePair) rescanImages(copyAll func()) {
	p.putWholeImages()
	p.putImage("first", "rescan.zarr/", "rescan.zarr/s0/0", "rescan.zarr/s0/1")
	p.putImage("first", "rescan_files/", "rescan.dzi")
	copyAll()
	p.deleteTiles("rescan.zarr/s0/1", "rescan.dzi")
	p.putImage("second", "rescan.zarr/", "rescan.zarr/s0/0")
	p.putImage("second", "rescan_files/")
	copyAll()
	p.requireComplete("whole.zarr/", "whole_files/")
}

func testImportCompletesNoOtherParts(p *sitePair) {
	p.rescanImages(func() { p.runImport(func(job *BucketImport) { job.Deletes = false }) })
	p.runImport(keepDeletes)
	p.requireComplete("rescan.zarr/", "rescan_files/", "whole.zarr/", "whole_files/")
}

func testFollowerCompletesNoOtherParts(p *sitePair) {
	p.rescanImages(func() { p.copyOnce(func(job *Follow) { job.Deletes = false }) })
	p.startFollower(nil)
	p.waitForBackup("the images are complete", func(status.Backup) bool {
		events := p.listEvents()
		return events["rescan.zarr/"] == client.EventCompleted && events["rescan_files/"] == client.EventCompleted
	})
}

// The source has deleted a part of the other partition, which is stopped. No change names the backup's own part.
func testMarkerDeletesThePartsOfOtherPartitions(p *sitePair) {
	slide, part := findSharedSlide("z%d.zarr/", "z%d.zarr/s0/0")
	otherSlide, ownPart := findSharedSlide("y%d.zarr/", "y%d.zarr/tables/0")
	p.putImage("first", slide, part)
	stop := p.startPartitions(2)
	p.waitUntilCurrent()
	stop()
	p.deleteTiles(part)
	p.putTiles(p.backup, "own", ownPart)
	p.putImage("second", slide)
	p.putImage("second", otherSlide)
	p.startOneOfTwo(0)
	p.waitForBackup("the images are complete", func(status.Backup) bool {
		events := p.listEvents()
		return events[slide] == client.EventCompleted && events[otherSlide] == client.EventCompleted
	})
	p.requireVersions("", p.listVersions(p.main, ""))
	p.startOneOfTwo(1)
	p.requireMirror()
}

func testPartitionsOfAnImportCompleteImagesThatHaveLostAPart(p *sitePair) {
	slides := formatKeys("z%d.zarr/", 6)
	for _, slide := range slides {
		p.putImage("first", slide, slide+"s0/0", slide+"s0/1")
	}
	p.runImport(keepDeletes)
	for _, slide := range slides {
		p.deleteTiles(slide + "s0/1")
		p.putImage("second", slide)
	}
	for index := range 3 {
		p.runImport(func(job *BucketImport) { job.Partition = Partition{Index: index, Count: 3} })
	}
	p.requireComplete(slides...)
}

// A hold of the backup delays the delete of a part in the other partition, and of a descriptor.
func testImageIsCompletedAfterTheDelayedDeleteOfAPart(p *sitePair) {
	zarr, chunk := findSharedSlide("z%d.zarr/", "z%d.zarr/s0/0")
	p.putImage("first", zarr, chunk)
	p.putImage("first", "d/S_files/", "d/S.dzi")
	p.startPartitions(2)
	p.waitUntilCurrent()
	holds := []client.LegalHold{{Prefix: chunk, IsPartial: true, Name: "own", Reason: "test"}, {Prefix: "d/S.dzi", IsPartial: true, Name: "own", Reason: "test"}}
	requireNoError(p.t, p.backup.store.SetLegalHolds(p.t.Context(), p.bucket, holds...))
	p.deleteTiles(chunk, "d/S.dzi")
	p.putImage("second", zarr)
	p.putImage("second", "d/S_files/")
	for range 3 {
		p.waitUntilCurrent()
	}
	p.requireComplete()
	requireNoError(p.t, p.backup.store.ReleaseLegalHolds(p.t.Context(), p.bucket, holds...))
	p.waitForBackup("the images are complete", func(backup status.Backup) bool {
		events := p.listEvents()
		return events[zarr] == client.EventCompleted && events["d/S_files/"] == client.EventCompleted && len(backup.ProtectedDirectories) == 0
	})
}
