# An outage was taken for a loss of tiles' details

**Found by** a model tester, on unchanged binaries, with three of eight machines off beyond the repair delay.

**Showed as** three things. A restore deleted hundreds of unchanged tiles for good and exited with 0. Deletes and overwrites retained no content. Listings had ETags of zeros.

**Cause.** `AreDetailsLost` counted the chunks of a lost node or an offline disk as gone. Its callers then went on with what a block has: an upper bound of the time, and no checksum.

**Fix.** `AreDetailsLost` and `ignoreLostDetails` are deleted. Only `unreadable --salvage`, which checks all nodes and disks, declares details lost. Listings and versioned writes get 503.
A restore gives such keys the new action `unknown`, restores the others, and fails. Expiry takes the same path as a delete.
A salvage stores a block's newest time as the tile's, so it now commits a restore limit first (level 4).

**Rejected.** A stricter `CheckLoss`: the cluster map does not say which disks are out of service.

**Cost.** After a real loss, the affected listings and versioned writes fail until the salvage. Their error names it.

**Tests.** `TestUnmountedDisksLoseNoTileOrVersion`, `TestRestoreAfterASalvageDeletesNoUnchangedTile`, and the unmounted disks of `TestRestoresUnderRandomFaults`.
