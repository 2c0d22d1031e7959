# A marker completed a later change, or was acknowledged before its slide was complete

- **Found by:** the tester of clients and connectors, a model, in three ways.
- **How it showed:** A proxy held a marker until its caller had given up and rewritten half of the slide, which then became `completed`. A paused leader completed another shard's part after an acknowledged delete there. Of 4,000 concurrent markers of a slide that spans shards, 28 to 52 were acknowledged while it was `changed`.
- **Cause:** Fences, tickets and the write history compared only a write's own keys, although a marker has an effect on its whole slide. The leader read and completed the other shards' parts after the marker's commit, whatever it found there, and skipped that if another marker had overtaken its own.
- **Fix:** A marker's fence guards its slide. The sequencer keeps one key for each directory of its last writes. For a slide that spans shards, the leader accepts only a fence from after it has read the other parts, completes exactly those positions, and commits the marker last. So there is one commit point, and a retry needs no stored positions.
  A marker with a slide version needs nothing more from the leader: its sender reads the version after each fence.
- **Options that were dropped, before any was built:**
  - Comparing the slide record's `LastChange` with the fence. A slide under 16 tiles has no record, and its bound moves with every other small slide of the shard.
  - A digest of keys and ETags in the marker. Indexed tiles have their ETags on the capacity disks, and an import can change a multipart ETag.
  - Refusing every marker that meets a change. A tar with a marker would starve beside other uploads of its slide. It is now stored without completing once the change is known to be concurrent.
- **Cost:** Each write appends 32 bytes to a list at its leader, which keeps at least 4,096 entries and their keys. A marker whose sender's cached fence is from before the last tile takes one more attempt, and one of a changed slide that spans shards always does. Such a marker is refused while one of those shards is down; it used to be stored with an unknown outcome. None of this was timed.
- **Still open:** For changes in other shards or earlier terms, a late marker is compared by cluster time, which wrong clocks can defeat. See also [the abandoned archive](abandoned-archive-hides-a-change.md). Before level 4, a marker that fails can complete a slide that spans shards, in the state that it was sent for.
- **Test:** `marker_test.go` in `internal/testing/simtest`. The first 15 cases of `TestAbandonedMarkerCompletesNoLaterChange` failed without the three checks. The random test did not, because its window for that race is about a millisecond. It failed in 16 of 18 runs without the comparison of versions.
