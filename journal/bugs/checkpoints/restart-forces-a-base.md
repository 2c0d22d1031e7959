# A restart under large records rewrites the whole checkpoint (open)

- **Found by** the lead, a model, when it ran the case of [an earlier fix](checkpoint-retries-waste-allowance.md) again: 6 KB tiles with 2 KB of metadata on five nodes, each restarted three times.
- **Showed as** 2.31x on d058243f, and 1.66x on 35b706de. That release wrote no checkpoint at all, which is [the loss that the deadline has fixed](../recovery/budget-starves-checkpoints.md). One copy of the records makes 2.08x, so no correct release passes that case.
- **Cause of the rest:** the key log is in memory. A replica that restarts while the checkpoint lags does not know the changed keys, so its next run is a base, which the deadline lets exceed the budget. The case wrote 31 MiB, and then 36 MiB.
- **Attempt:** if that base is unfunded, the leader reads its checkpoint, compares digests of its records with a snapshot, and writes the difference. The case went from 2.32x to 2.21x (one run each), and the test below from 2.08x to 1.87x.
- **Why it was withdrawn** (from reading): such a run lacks the tombstone of a key that was put and deleted during the lag. A purge then finds that key neither in the checkpoint nor in the leader's key log, and writes no base.
  A follower's key log can still have it, in a batch that spans the run's index, and `ListKeys` drops such a batch only after a base. As the next leader it would write the purged name. To prevent that, the manifest needs a flag, which is a new stored form.
- **Test:** `TestKnownBugRestartsRewriteALaggingCheckpoint`, expected to fail.
