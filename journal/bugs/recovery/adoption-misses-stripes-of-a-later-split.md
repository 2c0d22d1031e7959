# The search after a recovery missed, or freed, the stripes that a later split shares

- **Found by** the operator tester, a model, on processes. The lead, a model, found the second form by reading, and reproduced it in the simulation.
- **How it showed:** A follower stopped, the shard compacted and split, and the parent was recovered from that follower. About 2,000 of 6,099 kept tiles were unreadable, in 3 of 3 runs.
  With another timing, the child, which had never lost its quorum, lost tiles: 68 of the test's 210.
- **Cause:** `recover` makes the child tell the parent of the stripes that it shares, which adds them to the parent's state. The search skipped every segment that the state has.
  If the child told after the search had listed a stripe, the search added it again. That dropped the child's reference, so the parent later freed the stripe.
  The [search itself](stale-survivor-loses-compacted-tiles.md) had introduced this second form. No release has it.
- **Fix:** The search also reads a known segment without a live tile whose keys overlap those of the broken tiles. It adds a record only if the state lacks it, under a lock that the child's commit takes too.
  Until the search ends, the shard neither frees such a segment nor passes its share on.
- **Rejected on paper:** Letting the child wait for the search, which is one rule. The search waits for slot table rebuilds, so `recover` would refuse listings for hours.
  Making a second addition a no-op in the state machine: a redaction uses it, and replicas of version 2 would differ.
- **Tests:** `TestAdoptionSearchesSegmentsThatAChildHasAsserted` and `TestAdoptionKeepsReferencesThatAChildAssertsMeanwhile` fail without the fix, and pass with seeds 1 to 12. The tester's script then lost 0 of 6,099, in one run.
  Their first five forms passed without the fix, mostly because the shard split before it compacted.
- **Cost:** After a recovery from a log, a shard frees its earlier segments only after each term's search, which can wait for a slot table rebuild.
