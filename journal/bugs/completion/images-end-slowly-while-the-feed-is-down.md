# While the feed's shard was down, only about 25 changed images a second became incomplete

- **Found by** the fixer (a model) of [the backlog bug](image-stays-complete-behind-a-backlog.md), on nine nodes with three replicas of the feed's shard paused.
- **How it showed:** the descriptors of 3,000 complete images were overwritten. Of a sample of 271, 185 were still complete 34 s later.
- **Cause:** `CompletePart` waited for the publication of each ended completion, which timed out after 3 s. The sender has 64 calls in flight, and skips a shard for the rest of a round after a failure.
- **Fix:** `CompletePart` does not wait while the shard's last publication has failed. The first publication that succeeds then includes every change up to that moment, so a flush that spans the recovery has the event.
- **Result:** the same case has none complete after 17 s (99 of 271 after 13 s; one run). A shard's first failing publication still delays its images by one timeout.
- **A synced read lacked the event** if the marker's shard had answered its flush before it ended the completion. `TestSyncedReadWaitsForTheEndOfAnImage` reproduced that.
  `CompletePart` now never publishes. The part's leader remembers the shards that it has called, and its flush asks each of them to publish. That costs a synced read one more call for each such pair.
- **Test:** `TestChangesOfManyPartsEndTheCompletionsWhileTheChangeLogIsDown` in `internal/testing/simtest`. Without the fix, 407 of its 600 images are complete after 12 s.
