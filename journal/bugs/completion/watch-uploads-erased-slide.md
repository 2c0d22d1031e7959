# `upload --watch` uploaded an erased slide again

**Found by** a review (by a model), and reproduced with the previous release.

**How it showed.** After a purge, a restart of the watch sent the slide again from the scanner's directory.

**Cause.** The watch knew only in memory what it had uploaded, and the cluster keeps no trace of a purged name.

**Fix.** A local record has a hash of each file version that was stored. If such a file is absent in the cluster, its slide is skipped with a notice.
A slide with a replaced file is a new scan, because the manual tells its owner to delete the stored one. In a directory of whole-slide files, only the deleted ones are skipped.

**Cost.** 8 bytes for each file and a sync for each slide on the scanner's computer. A restart no longer refills a cluster that has lost its data behind the same endpoints; a run without `--watch` does.

**Test.** `TestWatchDoesNotUploadADeletedSlideAgain`.
