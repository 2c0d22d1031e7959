# A Lightning run that resumed from an epoch's last step ignored `set_epoch`

- **Found by** reading, by a model.
- **How it showed.** With `set_epoch(10 * current_epoch)` in `on_train_epoch_start`, the resumed run trained the loader's epoch 1 instead of 10.
- **Cause.** Lightning counts that epoch as completed, but keeps its mark of a restart within an epoch. It therefore starts the next epoch without `on_train_epoch_start`.
- **Fix.** In a `Trainer` with a training `TileLoader`, the callback clears that mark, so Lightning calls the hook as an uninterrupted run does.
- **Test.** `test_run_that_resumes_from_last_step_of_epoch_follows_set_epoch`, which was expected to fail.
- **Failed attempt,** for a `set_epoch` in `on_train_epoch_end`. The callback also called that hook of the finished epoch. A module that averages its steps' outputs there with `torch.stack`, as Lightning's manual shows,
  then raised, because the resumed process has run no step. The hook's effect cannot be had without running it, so that case stays an expected failure.
- **Lightning's own error.** With `max_steps`, Lightning 2.6.6 resumes from a checkpoint of an epoch's end with an extra epoch of no step or one. Its epoch numbers are then one ahead, and so is a `set_epoch` that uses them.
