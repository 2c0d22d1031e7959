# Beside a loader without a length, Lightning dropped one batch in each epoch

- **Found by** a fixer of the Python package, a model, while it fixed [a resumed run](lightning-resume-skips-batch.md). No checkpoint is needed.
- **Cause.** A `CombinedLoader` takes a batch from each loader in turn. When a later one ends the epoch, it discards those batches, which the `TileLoader` has already counted.
- **Fix.** The callback compares the loader's count of yields with Lightning's count of fetches. If the last fetch has added only to the first, the loader goes back by one batch.
- **Tests.** `test_run_beside_unsized_loader_drops_no_batch`, `test_combined_loader_yields_consecutive_batches`.
- **Cost.** The callback has a hook for each batch, which does nothing unless a `TileLoader` is combined with other loaders.
- **Not covered.** With `reload_dataloaders_every_n_epochs` beside a loader without a length, Lightning prefetches from a new loader before the callback can restore its position, so the loader does not continue the previous one.
  The last case of the second test is expected to fail. No fix was tried. From reading, a step that takes `dataloader_iter` still drops the batch, and an epoch that is stopped early drops the prefetched one.
  All three were reproduced and [fixed later](lightning-resume-beside-unsized-loader.md).
