# Rescans lifted the budget of a shard's whole checkpoint

## Fix

The first attempt failed because nothing else bounded the lag. [The deadline](../recovery/budget-starves-checkpoints.md) has done that since, so its rule could return in a simpler form:
under load, a free lifts the allowance only from 85% full, for a purge, or once the space to free exceeds the live bytes (`mayFreesExceedAllowance`).

Seed 16 then still wrote 2.01x. A run past its deadline is not charged to the ledger, so listing tables took the same budget again. They now leave what such runs have written in the last turnover.

| Seed of the random mixes (3+2) | Load | Before | After |
|---|---|---|---|
| 1 | 24 KB tiles, a label of 2 KB in each round, rescans | 2.05x | 1.87x |
| 3 | The same without rescans, with a period | 2.02x | Within 2.0x |
| 16 | The same as 1, with a period | 2.36x | 1.96x |
| 18 | Labels, rescans and a split | 2.10x | Within 2.0x |
| 20 | 300 bytes with 2 KB of metadata, rescans, a period | 12.1x | 5.2x; one copy of each record is 10x |
| 23 | 1,000 bytes with 2 KB of metadata | 2.84x | 2.84x; one copy is 4.2x |

- **Test:** `TestRandomSteadyMixesStayWithinTheAmplificationLimit` passes, and is no longer an expected failure. A mix whose tiles and metadata alone exceed 2.0x must stay within 1.1 times their cost instead.
  A mix with labels that has spent 1.87x of all time may keep dead bytes, as those with large records already could.
- **Cost:** if a run is unfunded, frees wait for its deadline of 2 minutes, which exceeds T/2 if T is under 4 minutes. Shards whose checkpoints exceed the budget keep more entries on their SSDs.
- **Still above 2.0x:** rescans of 6 KB tiles with 2 KB of metadata write 2.03x (2.15x before), and 2.18x on processes (2.22x before, one run each). One copy of each tile and its metadata is 2.083x, and the test stays below that only because its tiles live for 36 s.
  `TestRescansWithLargeMetadataStayWithinTheAmplificationLimit` is still expected to fail. A new leader does not know the uncharged runs of earlier terms.

## The first attempt (cc14a1f1 and c94a661d, reverted)

- **Why it failed:** a second tester, a model, erased all SSDs under the rescan load, and `recover` lost the whole shard (10,600 of 10,600 tiles), where 35b706de lost the last 4 s.
  A run of such records costs more than its tiles earn, so the deficit grows with each write. The overdue overwrite was the only bound on the lag, and the attempt removed it. That is worse than 2.2x.
- **Also reverted:** the rule that the free of a listing table forces no checkpoint. It removed another bound on the lag (read, not run).
- **Older, and [fixed](../recovery/budget-starves-checkpoints.md):** without overwrites, 35b706de writes no checkpoint under that load either. That entry proves that it needs at least 2.083x.

## The bug, and that attempt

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
