# A purge of a mistyped name exited with 0

- **Fix:** it exits with 4 unless a live tile, an upload, the catalog or the audit log shows that the selection has had tiles.
- **Wrong guess:** that a delete by the Go client in the audit log is such evidence. A mistyped `delete --prefix NAME` deletes the absent `NAME.dzi`, which is recorded under `NAME_files/`. That record does not count for a name; writes do.
- **Cost:** after a restart, a Deep Zoom slide that was written over 30 days ago is known as `NAME_files/`, but not as `NAME`.
- **Tests:** `TestMistypedPurgeOfANameFails`, `TestMistypedPurgeFailsWithoutAuditedDeletes`.
