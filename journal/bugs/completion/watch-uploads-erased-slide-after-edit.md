# `upload --watch` uploaded a purged slide again after one file had changed

**Found by** a tester (a model), on unchanged binaries.

**How it showed.** After a purge, an edit of a Zarr attribute or `touch S.dzi` made the watch send and complete all the old tiles.

**Cause.** The [first fix](watch-uploads-erased-slide.md) took a slide with any replaced file for a new scan. So did a rescan in place that had paused after its first tile.

**Fix.** A slide is a new scan only if it has pixel files, and none of them is in the record. Descriptors and text metadata count neither way. Any other file counts as pixels, so an unknown one errs towards skipping.

**Cost, and what remains.** After a correction of some files and a delete of the stored slide, one run without `--watch` is needed; the notice says so.
The record has no content hashes, so a new time on all pixel files still looks like a new scan. An unchanged metadata file is sent with a new scan.

**Tests.** `TestWatchUploadsADeletedSlideOnlyAfterAllPixelsAreReplaced`. `TestWatchDoesNotUploadADeletedSlideAgain` had asserted the bug: it expected a completion after one of two DICOM files was replaced. It now expects that only after both.
