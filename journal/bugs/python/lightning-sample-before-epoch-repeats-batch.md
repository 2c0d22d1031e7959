# A sample read before a Lightning epoch repeated a batch

- **Found by:** the tester of the Python fixes, a model. A regression of 81b35cc.
- **Symptom:** `next(iter(trainer.train_dataloader))` in the first `on_train_epoch_start` gave epochs of 7, 1, 8 and 8 batches, with one batch trained twice. With `limit_train_batches`, a sample between two epochs of the loader also repeated a batch.
- **Cause:** The callback took the sample for a batch that Lightning had fetched but not trained, and rewound the loader at the end of the epoch.
- **Fix:** Until an epoch's first step, a new iteration rewinds an unfinished one. At the start of each step, the callback limits the count of untrained batches to the number that Lightning can have fetched.
- **Tests:** `test_sample_before_epoch_changes_no_batch` and `test_sample_between_epochs_of_loader_repeats_no_batch`. The tester's script passes.
- **Cost:** None known.
- **Not covered:** A sample between two epochs of the loader, within one of Lightning's, advances the loader, so its batch is not trained. `test_sample_between_epochs_of_loader_omits_no_batch` is expected to fail.
- **Failed attempt:** The limit alone. With a sample before every epoch, each epoch was one batch short and had no validation.
