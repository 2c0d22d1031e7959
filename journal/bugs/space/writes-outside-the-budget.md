# Writes outside the budget, and dead space beyond the reclaim time (rows 54 to 58, 70)

- **Found by:** developers and an independent checker, all models. They were documented as limits.
- **Cause:** compaction spent its whole budget beside purges, rebalances and pressure. The amplification in `status` left rebalances out. Nothing reported overdue compaction, and `--help` promised all dead space.
- **Fix:** those writes are charged to the cluster's budget, up to 1.9, [except for self-paying segments](drain-stops-reclaim.md). `status` counts rebalances, and warns of overdue compaction. The help states the true bound.
- **Test:** `TestCompactionGivesWayToForcedWrites`, `TestCapacityAmplificationExcludesOnlyRepair`, `TestStatusWarnsOfDeadBytesBeyondTheReclaimTime`.
- **Cost:** after a large rebalance, the compaction of other segments waits for up to a turnover, or for a stopped load.

## What stays open

Each has a test in `wear_known_bugs_test.go`. C is the cost of a seal.

- **Both bounds for every delete pattern: impossible with whole stripes.** Let clients delete a share d of every segment, at random, and keep the rest. Reclaiming it rewrites 1 - d, for a total of C × (2 - d). That is within 2.0 only from d = 2 - 2/C: 33% at 16+3, 41% at 8+2 and 81% at 3+2. Below that, either the space stays or 2.0x breaks. The budget comes first.
- **A purge** must rewrite at any d, so the same formula exceeds 2.0. **From 85% full** the alternative is to refuse puts while dead space remains; replacing tiles at a dead share d costs C/d, over 2.0 below d = 60% at 16+3.
- **A widening rebalance** writes every byte a second time, at least 1.2 + 1.2. A drain of one of N nodes adds C/N.
- **A trickle of deletes.** A delete reaches a checkpoint within 2 minutes, and one that survives two failures takes three blocks, 12 KiB, however little is written. Delaying it would let a recovery undo deletes of any age. At the largest minimum size that is 4.3 GB a year for a shard.
- **The first failure among few uploads.** At 3+2, losing 19% of a turnover exceeds 2.0. Limiting the seals in flight from the start was tried. That test then cost 1.69x, but a new cluster staged all its uploads, and four other tests failed, `TestDirectSealSkipsTheJournal` among them. It was undone.
- **Abandoned chunks on a node that restarts are not charged.** Its first sweep cannot tell them from chunks that were freed or repaired while it was down, and charging those would stop compaction after every outage. The restart limits its seals and doubles its margin instead. Failed attempt: a start counted the last 64 chunks of each disk as unconfirmed. The test then passed, but a node that had only been down while a slide was deleted
  charged 1.3 of its 4.6 MB as abandoned. Withdrawn. An exact list needs a new record in the slot table, and was not built.
