# An epoch without batches never ended

- **Found by** the clients tester, a model, by reading. With `drop_last` and fewer tiles than one batch for each rank, `while loader.epoch < 10` never ended.
- **Cause.** The epoch advanced only as its last batch was yielded.
- **Fix.** An iteration over an epoch without batches advances it.
- **Test.** `test_epoch_without_batches_ends`.
