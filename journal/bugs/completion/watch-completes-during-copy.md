# `upload --watch` completed a slide before its marker, or during its copy

**Found by** testers (models), on unchanged binaries.

**How it showed.** With `--marker DONE`, the first pass of a writer was completed before the marker existed. A series was completed while rclone was still writing `level-0.dcm.partial`.
A plain run exited with 0 after it had skipped a slide whose name looked temporary.

**Cause.** A missing marker fell back to the descriptor, and a present one hid the temporary files. Only modification times were compared, which a copy preserves.

**Fix.** `--marker` has no default and no fallback. A temporary name makes its slide unfinished, and a plain run exit with 1. If the directory has changed after the marker has arrived (by its change time),
the marker counts only once the copy has restored the directory's time, or once the last change was the arrival of a file, 20 s ago. An interrupted rsync or rclone removes its temporary file,
which is a change without an arrival. A directory with only a marker is no slide.

**What failed.** The first rule waited for the restored time alone. In 120 real copies by rsync, rclone and cp, of which 91 were interrupted, none completed early, but the finished `rclone copy`
of a series never completed: rclone does not restore the time of its root. A quiet period alone would accept every interrupted copy.

**Cost, and what remains.** A copy that brings the marker early and restores no directory is uploaded 20 s later. One that ends exactly between two files leaves the same state as a finished
`rclone copy` of fewer files, so no rule can refuse only the former, unless a descriptor names the files.

**Tests.** `TestMarkerHasNoFallback`, `TestTemporaryFileIsUnfinished`, `TestMarkerThatACopyBringsFirst`.

With the final rule, 148 real copies (118 interrupted, by SIGINT or SIGKILL) gave one early completion, of a series by rsync, and all finished copies completed. `TestKnownBugPartialCopyIsAValidSlide` stands for that case.
