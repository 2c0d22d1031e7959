# A chained dataset repeated and omitted tiles

- **Found by:** the clients tester, a model.
- **Symptom:** With persistent workers, `first + second` had 194 distinct tiles of 240 in the epoch after an early stop near the boundary.
- **Cause:** A worker's first iteration of a dataset used the epoch with which it was copied. `ChainDataset` starts its parts lazily, so in some workers that iteration was in a later epoch.
- **Fix:** In a persistent worker, a wrapped dataset reads the shared position in its first iteration too.
- **Test:** `test_workers_agree_on_epoch_of_chained_dataset`. The tester's script passes.
- **Cost:** It reads `persistent_workers` from the private arguments of the worker's process. With such workers, a `set_epoch` within the first epoch now reaches parts that have not started, as it did in later epochs.
- **Rejected:** Reading the shared position in every worker. Workers that are not persistent would then disagree after a `set_epoch` within an epoch.
