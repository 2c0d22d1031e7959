# Rescans lifted the budget of a shard's whole checkpoint

- **Found by:** a tester, a model.
- **Showed as:** 2.22x in a steady load of 6 KB tiles with 2 KB of metadata, of which every fourth slide was written again.
- **Cause:** once one overwritten segment had waited T/2, the next run ignored its allowance. That run has all changed records of the shard. Any other waiting free did the same at once.
- **Fix:** one rule, `mayExceedAllowance`. Under load a free waits for the allowance, until the space to free exceeds the live bytes and has earned the run's cost, or is the dead share of a self-paying segment.
  Purges, nearly full disks and a stopped load lift the allowance as before.
- **Rejected:** a run of only the overwritten keys. A checkpoint is the state at one log index, which recovery relies on.
- **Result:** 1.68x on real processes. In the simulation, 2.14x before and 1.67x after.
- **Cost:** with such large attributes, overwritten segments outlast T under load, and checkpoints lag as they already did without overwrites: the measured load wrote none in two turnovers.
- **Not covered:** an overwritten large object still forces a run after T/2, because its pieces are in other shards and nothing bounds their space. So does the end of a load.
- **Test:** `TestRescansWithLargeMetadataStayWithinTheAmplificationLimit`. `TestRandomSteadyMixesStayWithinTheAmplificationLimit` draws sizes, attributes, rescans, labels and undelete periods, but no splits.
