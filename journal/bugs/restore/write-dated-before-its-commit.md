# A restore included a write that no read had seen yet

**Found by** a model tester, with two paused followers. Reads returned the old content for 30 ms after the put's time, and a restore to such a moment kept the new one.

**Cause.** A write was dated before it waited for the staging window and for its commit, and reads did not wait for it.

**Fix.** A write that leaves versions is dated after the window. Until its result, reads of its keys and listings of its slides wait (`sequencer.DatedWrites`).
The commit's own time cannot be stored, because the entry has to carry it.

**Cost.** Only in a bucket with an undelete period: such a read waits for up to one commit. Any other read checks one atomic counter, or one map while such writes run.

**Test.** `TestRestoreGivesTheStateThatAReadReturnedAtItsTime`.
