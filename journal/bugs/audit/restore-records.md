# The audit log lost or hid restores

**Found by** a model tester, on unchanged binaries.

**Showed as** three things. A crash within 10 s of a restore lost its record. `restore --dry-run` listed keys without one. `audit --slide KEY` omitted the restore that had deleted the key.

**Causes.** A restore used `Add`, which does not wait for the record. A dry run was recorded only if denied. The query skipped all administrative acts when it looked for a key's slide.

**Fix.** A slice that changes a key waits for its record, for up to half a second. So do a purge's first request and a copy of the credentials. Each restore, dry run and `unreadable` records a `list` of its selection. The query matches `restore` like a write.

**Cost.** One put of the audit log for each slice of up to 2,560 keys, and for each marker.

**Tests.** `TestRestoreIsRecordedBeforeItsAnswer`, `TestFilterSelectsWholeNamesAndWhatMayIncludeThem`.
