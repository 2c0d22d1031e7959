# `recover` preferred a paused member to a newer checkpoint

- **Found by:** the recovery tester, a model.
- **Showed as:** all 1,000 tiles that were sealed during the pause were gone, and their chunks freed.
- **Cause:** the search skipped nodes that were still reading their chunk headers if the best copy had ever followed a leader since its start.
- **Fix:** the search always waits for them, and the nodes are surveyed again afterwards. The unapplied entries of a copy from an earlier term do not count
  against a checkpoint. A capacity file that is missing counts as unsearched.
- **Test:** `TestRecoveryWaitsForTheCheckpointThatAPausedMemberLacks`.
- **Cost:** a recovery waits for the header scan of every empty node: one seek for each chunk.
