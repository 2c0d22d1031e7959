# A resumed Lightning run skipped a batch

- **Found by** the clients tester, a model: with a checkpoint from an exception in a step, or beside a loader without a length, which makes Lightning prefetch.
- **Cause.** The loader's state counts the batches that it has yielded, not those that were trained.
- **Fix.** The callback moves the saved state back by the difference of Lightning's two counters. It also no longer loads a state again after Lightning's prefetch, which repeated an epoch's last batch.
- **Test.** `test_resumed_run_gets_fetched_but_untrained_batches`.
- **A regression,** found by the same tester: a step that takes two batches from `dataloader_iter` repeated some. Such a run's state is left alone (`test_resumed_run_repeats_no_batch_of_dataloader_iter`).
- **Cost.** The callback reads private attributes of Lightning's fit loop, in runs with a `TileLoader`.
- **Not covered.** Beside a loader without a length, Lightning's prefetch precedes the callback where Lightning does not load the state itself.
  See [the dropped batch](lightning-drops-batch.md).
