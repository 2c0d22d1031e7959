# A restore deleted a tile after a purge at level 3

**Found by** a model tester. [The fix](restore-after-a-purge.md) needs level 4.

**Cause.** Level 3 has no restore limits, so a key whose versions were purged looks new.

**Fix.** The audit log has each purge's prefix and time, and the finalization. The command refuses a restore that would delete a key under the prefix of a purge between `--as-of` and level 4.

**Rejected.** Refusing every delete of a restore at level 3, or every purge of retained tiles: both stop ordinary use. A limit disguised as a version would reach only one child of a split.

**Cost and limits.** Each restore lists the audit log from `--as-of` on, and runs a dry run if it finds such a purge. A key that is really new is refused too.
Go's `Restore`, a credential that cannot read the log, and salvages stay unprotected.

**Tests.** `TestAuditLogRefusesARestoreAfterAPurgeAtLevel3`. `TestKnownBugRestoreAfterAPurgeAtLevel3DeletesATile` remains for the Go call.
