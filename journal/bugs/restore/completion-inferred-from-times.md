# A restore completed damaged slides, and left whole ones incomplete

**Found by** two model testers, in plain use, in four cases: denied keys, a second restore, a slide that was indexed after the mistake, and a numbered directory.

**Cause.** The restore inferred a slide's past completion from the times of its tiles and versions. Those miss a marker that completed nothing, deletes from before the period and other shards, and a block has only a bound.
It also never looked at nested slides.

**Fix** (level 4). In a bucket with an undelete period, each slide record keeps the periods in which it was complete. The leader of the marker asks all parts about `--as-of`.
Tombstones stay for the period. A purge marks the periods that had its tiles as incomplete. Markers of nested slides are repeated too, inner ones first.
A marker that is restored without the rest of its slide completes it only if no other key differs.

**Rejected.** A flag in the versions: the put of a new key leaves none, and the apply learns a slide's state only after the write's effects.

**Cost.** About 10 bytes in the record of each such slide, and 4 for each later period, up to 32. One call for each further shard of a restored slide.
Times from before level 4, or before those periods, still use the inference (`TestKnownBugRestoreToATimeBeforeLevel4CompletesASlideThatLacksATile`).

**Tests.** `restore_completion_test.go`, and the completions in the model of `TestRestoresUnderRandomFaults`.
