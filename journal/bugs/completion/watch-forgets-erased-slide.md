# `upload --watch` uploaded a purged slide again after `touch`, or after a neighbor had changed

**Found by** testers (models), on unchanged binaries.

**How it showed.** A purged file returned after a new modification time, after a pyramid had arrived or left beside it, after a batch's marker, and after it had been away for 5 s.

**Cause.** The history had no contents. Its records were named after the slides of a scan, which depend on the neighbors, and an upload replaced the whole record.

**Fix.** A record is named after `tile.GetSlide` of each key. Each entry has a hash of the ETag, and expires by itself, 30 days after its file was last seen. A file with a new time and the old size is read and compared.
A new scan needs over half of its pixel bytes in changed files, since its blank tiles equal the old ones. Records of the former format are still read.

**Cost.** 32 bytes for each file in place of 8, rewritten once a day while it is in the directory. A touched file is read once more.

**Tests.** `TestWatchTellsATouchFromANewScanOfEqualSize`, `TestWatchRemembersADeletedFileWhoseNeighborsChange` and `TestHistoryForgetsOnlyFilesThatHaveLeft`.
The case "all tiles" of `TestWatchUploadsADeletedSlideOnlyAfterAllPixelsAreReplaced` had asserted the bug. It now changes the contents, and "all times" only touches.

**A regression of this fix.** A tester (a model) interrupted the upload of a new scan. Its unsent blank tiles still had the old scan's entries, and counted as deleted.
A new scan now removes those entries before it sends anything (`TestWatchFinishesAnInterruptedNewScan`).
