# An abandoned marker completed an image whose descriptor or named level had changed since

- **Found by** a tester (a model), with boto3 behind a delaying proxy.
- **Cause:** A late marker was compared only with its own locality. The part's leader ends only a completion that is dated before the change.
- **Fix:** The leader of a marker that may be abandoned lists the image's named directories in the catalog, or takes its descriptor, and each of their leaders makes the same check with its own write history (level 4).
  A marker with a ticket is checked too, by the dates of the signatures, because its fence guards only its own shard.
- **Rejected, not built:** remembering the reported changes at the marker's shard. A report can be 4 s late and has no signature, so the marker of a slow clock would be acknowledged and then undone.
- **Cost:** one call for each part, only for a marker with an old signature, a passed deadline or such a delay. Such a marker is refused while a shard of a part is unavailable.
- **A marker that is delayed on its way to the leader,** as one of the Go client, is neither late nor old. But it has the time at which its caller last waited, on the leader's clock.
  If that is over 250 ms ago, it gets the same check, and a failure is a stale fence, so that a caller who still waits sends it again. On a link that slow, a marker times out while another writer keeps changing a part.
- **Still open:** a named directory that was emptied, and whose catalog record is gone, is not asked (`TestKnownBugAbandonedMarkerCompletesAnImageThatHasLostALevel`).
  The marker's leader could remember the last reported change, and refuse if no remaining part explains it. That would not survive its term, and was not built.
- **Tests:** `TestAbandonedMarkerCompletesNoLaterChangeOfAPart`, `TestLateCallsCompleteTheirOwnImage`, `TestDelayedMarkerCompletesAChangeOfAPartOnlyIfItsCallerWaits`. The tester's script passes.
