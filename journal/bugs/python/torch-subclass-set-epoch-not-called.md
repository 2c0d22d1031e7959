# A `TileLoader` called a subclass's `set_epoch` only on a copy

- **Found by:** the tester of the Python fixes, a model. A regression of 6ca9255.
- **Symptom:** The collate method of a `ShuffledTiles` subclass that records the epoch saw epoch 0 forever.
- **Cause:** The loader called `set_epoch` on its shallow copy, but the method is bound to the original.
- **Fix:** It calls the original. A context variable keeps that call from [moving plain loaders](torch-tile-loader-moves-plain-loader.md).
- **Test:** `test_loader_calls_set_epoch_of_original_dataset`. The tester's script passes.
- **Cost:** None known.
- **Rejected attempt:** Replacing the dataset's position object during the call, which is unsafe with loaders in two threads.
