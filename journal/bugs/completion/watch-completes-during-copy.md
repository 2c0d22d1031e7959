# `upload --watch` completed a slide before its marker, or during its copy

**Found by** testers (models), on unchanged binaries.

**How it showed.** With `--marker DONE`, the first pass of a writer was completed before the marker existed. A series was completed while rclone was still writing `level-0.dcm.partial`.
A plain run exited with 0 after it had skipped a slide whose name looked temporary.

**Cause.** A missing marker fell back to the descriptor, and a present one hid the temporary files. Only modification times were compared, which a copy preserves.

**Fix.** `--marker` has no default and no fallback. A temporary name makes its slide unfinished, and a plain run exit with 1. A marker does not count if a file has arrived after it (by its change time)
and a directory has been modified after it. Copy tools restore a directory's time last, which ends that state.

**Rejected.** The change time alone: a finished `rsync -a` whose marker came first would never be uploaded. A quiet period: an interrupted copy is quiet too.

**Cost.** A copy that preserves the times of files but not of directories, and brings the marker early, waits with a notice until the marker is written again. A copy that stops right after the marker
cannot be told from a finished one, unless a descriptor or a temporary file shows it.

**Tests.** `TestMarkerHasNoFallback`, `TestTemporaryFileIsUnfinished`, `TestMarkerThatACopyBringsFirst`.
