# After a purge, a restore deleted tiles that had existed

**Found by** a model tester, in plain use: an overwrite, a purge of the study, and a restore to before the overwrite.

**Cause.** A live tile with a later time and no version counts as created later. The purge had erased the version.

**Fix** (level 4). Before it removes versions, a purge commits a restore limit: the length and a 32-bit hash of its prefix, and the time of the last purged change.
A restore to an earlier time reports the keys under that prefix as `unknown`, if their slide has changed since.

**Rejected.** A version without content for each live key misses a key that is written again after the purge, and keeps its name.
A time in the slide record goes with the tombstone, which the purge erases. One time for the shard would refuse the restores of all other studies.

**Cost.** One small record in each affected shard for each prefix, until the period ends. Whoever reads an SSD can confirm a guessed prefix by its hash until then.
Unchanged keys of a changed slide are `unknown` too. Purges from before level 4 leave no limit.

**Tests.** `TestRestoreAfterAPurgeDeletesNoKeyThatHadATile`. The random simulation now keeps its snapshots across purges.
