# A TileLoader shortened the epochs of a plain loader of its dataset

- **Found by:** a Python fixer, a model, while writing the test of [the chained dataset](torch-chained-dataset-uses-stale-epoch.md).
- **Symptom:** After a `TileLoader` had continued an epoch at batch 4, a plain `DataLoader` of the same dataset omitted four batches until the next `set_epoch`.
- **Cause:** The loader called `set_epoch` on the dataset before it made its shallow copy.
- **Fix:** That call no longer changes the dataset's position. Calling it on the copy instead [broke subclasses](torch-subclass-set-epoch-not-called.md).
- **Test:** `test_tile_loader_does_not_move_plain_loader`, against a local cluster.
- **Cost:** None known.
