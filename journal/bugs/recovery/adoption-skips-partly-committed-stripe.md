# The search after a recovery skipped a stripe of which the log had only the first moves

- **Found by** the recovery tester, a model, on real processes. It was no regression.
- **How it showed:** A follower crashed while a compaction committed a stripe, and was later the only survivor. 141 to 1,267 of 11,449 kept tiles were unreadable, in 4 of 5 runs.
- **Cause:** A log entry moves 256 tiles. The first entry gave the stripe live bytes, and the [search](stale-survivor-loses-compacted-tiles.md) took that for evidence that all its moves were committed.
- **Fix:** The search also considers an intact segment with live and dead bytes whose key range has a tile of a broken segment. It reads the directory, and the whole stripe only if that has such a key or is unreadable.
  The record is not added again. No tile is moved to the offset of a live member or outside the recorded key range, which a partial key would otherwise allow.
- **Rejected:** Reading every partly dead stripe whose keys overlap. That can be a whole shard, in every term.
- **Test:** `TestAdoptionSearchesAStripeWithPartlyCommittedMoves` (198 of 1,000 tiles lost without the fix). The two guards for partial keys have no test of their own.
- **Cost:** While a recovered shard has broken segments, each term reads one directory for each such segment.
