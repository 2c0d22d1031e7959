# An abandoned marker completed an image whose descriptor or named level had changed since

- **Found by** a tester (a model), with boto3 behind a delaying proxy.
- **Cause:** A late marker was compared only with its own locality. The part's leader ends only a completion that is dated before the change.
- **Fix:** The leader of a marker that may be abandoned lists the image's named directories in the catalog, or takes its descriptor, and each of their leaders makes the same check with its own write history (level 4).
  A marker with a ticket is checked too, by the dates of the signatures, because its fence guards only its own shard.
- **Rejected, not built:** remembering the reported changes at the marker's shard. A report can be 4 s late and has no signature, so the marker of a slow clock would be acknowledged and then undone.
- **Cost:** one call for each part, only for a marker with an old signature or a passed deadline. Such a marker is refused while a shard of a part is unavailable.
- **Still open:** a marker of the Go client that is delayed in the network has neither a deadline nor a signature (`TestKnownBugDelayedMarkerCompletesAChangeOfAPart`). Its fence has no date, and is a position of another shard.
  Closing that needs fences of all parts before each image's marker, which adds two round trips to it and makes it depend on their shards. That was not built.
  A named directory that was emptied, and whose catalog record is gone, is not asked either.
- **Tests:** `TestAbandonedMarkerCompletesNoLaterChangeOfAPart`, `TestLateCallsCompleteTheirOwnImage`. The tester's script passes.
