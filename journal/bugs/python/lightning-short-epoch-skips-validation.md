# A limited Lightning run skipped validations

- **Found by:** the clients tester, a model.
- **Symptom:** `limit_train_batches=7` with 8 batches gave epochs of 7, 1, 7 and 1 batches, and 2 of 4 validations.
- **Cause:** The end of the loader's epoch ended Lightning's before the batch at which it validates and steps its epoch schedulers. A shorter loader in the mode `min_size` had the same effect.
- **Fix:** If Lightning's epochs are shorter than the loader's, the callback chains the loader's next epoch to its iterator. The sequence of batches is unchanged.
- **Test:** `test_limited_epochs_validate_and_step_scheduler`. The tester's script passes. `test_resumed_run_gets_remaining_batches` and `test_checkpoint_of_resumed_finished_run_keeps_position`
  named the steps at which short epochs ended, and now name those of full ones. The first no longer needs its exception for a longer resumed run.
- **Cost:** A limited run has more steps for the same `max_epochs`, as many as with a plain loader. A Lightning epoch that spans two of the loader's can have a tile twice.
- **Fixed separately:** [`Tuner.lr_find`](lightning-lr-find-advances-loader.md).
  Chaining in unlimited runs too would offset all later epochs, and none would have each tile once.
