# `recover` never printed a plan

- **Found by:** two testers who rechecked the write path, both models, in the simulation.
- **Showed as:** `TestRecoveryDuringSplitsAndCompaction` hung in 1 of 496 runs. A parent had lost all five SSDs between a split's handoff and its publication, and the child had kept its quorum.
- **Cause:** the plan has that child only after the search has found the parent's checkpoint. A changed plan discards the search, which removed the child again.
- **Fix:** a pending child stays among the searched shards once a plan has had it.
- **Test:** `TestRecoveryUndoesAHandoffToAChildWithAQuorum`.
- **Not covered:** it was not shown on real processes.
