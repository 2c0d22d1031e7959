# Clocks that were set back reopened Zarr's grace time under a lock

- **Found by:** a seed of the random simulation, and an independent check (a model). The first fix only narrowed it.
- **Symptom:** after a shutdown of all nodes, setting most clocks back to a key's first write permitted an overwrite under a locked retention. No shutdown was needed once the verified time lagged behind the clocks.
- **Cause:** the first write was dated by the later of two times, either of which could come again. An unknown length of a shutdown counted as zero.
- **Fix (level 4):** the first put stores the epoch time, and a cold start begins a new epoch. So a grace time is open only while one run of monotonic clocks has covered it.
- **Rejected:** adding the save interval at a cold start stops short grace times for 15 minutes, and lets repeated shutdowns extend one. A record in the leader's memory ends grace times at every single restart.
  A random ID for each run needs rounds to converge, during which new keys would lose their grace time. The epoch is already ordered, sent and stored.
- **Cost:** a shutdown of all nodes, `time confirm` and the finalization end the running grace times, and so can a restart of three nodes that reach no other. A key from before the retention has none. Each key of Zarr's metadata stores 37 more bytes.
  Before the finalization, the narrowed bug remains, since the apply of level 3 cannot store the date.
- **Test:** `TestNoShutdownOrClockStepReopensAGraceTime`.
