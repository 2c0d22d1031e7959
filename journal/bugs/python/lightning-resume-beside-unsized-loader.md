# Beside a loader without a length, a run that Lightning resumes at the end of an epoch repeats batches

- **Found by** the tester of the last Lightning changes, a model, on processes.
- **How it showed:** In the modes `max_size_cycle` and `max_size`, a run that resumed from an end-of-epoch `ModelCheckpoint` restarted the `TileLoader` at epoch 0, batch 0
  (6 of 6 runs, and none if the other loader has a length). After a failure in a validation, it skipped a batch.
- **Cause:** Lightning's `setup_data` prefetches a batch before `_restore_states` in `_lightning.py` has restored the loader's position.
- **Elsewhere,** reproduced by the Python fixer, a model: a reload, a step that takes `dataloader_iter` and an epoch that is stopped early lost the position beside such a loader. With any loader,
  the checkpoint of a resumed run that failed before its training, or had none left, had no position.
- **Also found by** the clients tester, a model, independently: the checkpoint of a resumed run with no training left. Its script passes with this fix.
- **Fix:** One rule replaces the special cases. A loader's untrained batches are its yields minus Lightning's steps. The callback moves the loader back by them at the start and the end of an epoch and after
  an exception, and each saved state too. After a restore it replaces the `TileLoader`'s part of the prefetched batch.
- **Tests:** `test_combined_loader_resumes_at_end_of_epoch` and the reload case of `test_combined_loader_yields_consecutive_batches`, which were expected to fail, `test_run_beside_unsized_loader_resumes_in_validation`,
  `test_next_epoch_gets_batch_that_module_has_not_received`, `test_checkpoint_of_run_that_fails_before_training_keeps_position`. Two DDP ranks were wrong before the fix and exact after it.
- **Cost:** Beside a loader without a length, a resumed run starts the loader's workers twice, and discards what they read the first time. The callback uses the private `_spec` and `_iterator` of `CombinedLoader` there.
- **Rejected:** Restarting Lightning's fetcher after the restore. A generator beside the loader would lose an item (`test_resumed_run_keeps_prefetched_item_of_other_loader`).
- **Not covered:** Beside a loader without a length, a `set_epoch` in the module's `on_train_epoch_start` has no effect on a run's first epoch. Lightning has prefetched by then, and calls no callback between that hook
  and the use of the batch. `test_set_epoch_in_hook_applies_to_resumed_run_beside_unsized_loader` is expected to fail.
- **Not a bug:** the two extra batches of a resumed `min_size` epoch. Lightning restarts the other loader, which has no state, so the epoch is longer. The tile batches are consecutive.
