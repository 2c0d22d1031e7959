# Beside a loader without a length, a run that Lightning resumes at the end of an epoch repeats batches

- **Found by** the tester of the last Lightning changes, a model, on processes.
- **How it showed:** In the modes `max_size_cycle` and `max_size`, a run that resumed from an end-of-epoch `ModelCheckpoint` restarted the `TileLoader` at epoch 0, batch 0
  (6 of 6 runs, and none if the other loader has a length). After a failure in a validation, it skipped a batch.
- **Cause:** Lightning's `setup_data` prefetches a batch before `_restore_states` in `_lightning.py` has restored the loader's position.
- **Fix:** None. The bug is open, and there was no time for an attempt.
- **Test:** `test_combined_loader_resumes_at_end_of_epoch`, expected to fail beside the loader without a length. The skip after a validation has no test.
