# Rescans lifted the budget of a shard's whole checkpoint

**Open. The attempt below failed and was reverted** (it is in cc14a1f1 and c94a661d).

- **Why it failed:** a second tester, a model, erased all SSDs under the rescan load, and `recover` lost the whole shard (10,600 of 10,600 tiles), where 35b706de lost the last 4 s.
  A run of such records costs more than its tiles earn, so the deficit grows with each write. The overdue overwrite was the only bound on the lag, and the attempt removed it. That is worse than 2.2x.
- **Also reverted:** the rule that the free of a listing table forces no checkpoint. It removed another bound on the lag (read, not run).
- **Older, and [fixed](../recovery/budget-starves-checkpoints.md):** without overwrites, 35b706de writes no checkpoint under that load either. That entry proves that it needs at least 2.083x.
- **Now:** both tests below are expected to fail. The rescans write 2.15x in the simulation, and two of the three random mixes 2.03x and 2.21x.
- **Next to try:** bound the lag whatever the budget, and make the run cheaper by referring to the attributes in listing tables and trailers.

## The bug and the reverted attempt

- **Found by:** a tester, a model.
- **Showed as:** 2.22x in a steady load of 6 KB tiles with 2 KB of metadata, of which every fourth slide was written again.
- **Cause:** once one overwritten segment had waited T/2, the next run ignored its allowance. That run has all changed records of the shard. Any other waiting free did the same at once.
- **Attempt:** one rule, `mayExceedAllowance`. Under load a free waits for the allowance, until the space to free is the dead share of a self-paying segment.
  Once it exceeds the live bytes, the allowance includes the unspent earnings of earlier turnovers.
  Purges, nearly full disks and a stopped load lift the allowance as before.
- **Failed on the way:** lifting the allowance once the dead tiles had earned the run's last measured size. That size was stale, and a random mix wrote 2.92x. Listing tables also spent those earnings.
- **Rejected:** a run of only the overwritten keys. A checkpoint is the state at one log index, which recovery relies on.
- **Result:** 1.68x on real processes. In the simulation, 2.14x before and 1.67x after.
- **Cost:** with such large attributes, overwritten segments outlast T under load, and checkpoints lag as they already did without overwrites: the measured load wrote none in two turnovers.
- **Not covered:** an overwritten large object still forces a run after T/2, because its pieces are in other shards and nothing bounds their space. So does the end of a load.
  A run that costs more than a turnover earns takes its turnover past 2.0x: up to 2.17x in the simulation, with retained labels of 2 KB on tiles of 16 KB.
  That depends on the seed, so it has no test that is expected to fail. Only checkpoints of part of a shard could avoid that.
- **Test:** `TestRescansWithLargeMetadataStayWithinTheAmplificationLimit`. `TestRandomSteadyMixesStayWithinTheAmplificationLimit` draws sizes, attributes, rescans, labels, deletes by key, undelete periods and splits.
  It checks each turnover, or all time if the records exceed an eighth of their tiles.
