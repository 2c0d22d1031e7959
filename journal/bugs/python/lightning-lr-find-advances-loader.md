# `Tuner.lr_find` advanced a `TileLoader`

- **Found by:** a Python fixer, a model, as a remainder of [the short epochs](lightning-short-epoch-skips-validation.md).
- **Symptom:** The first epoch of the next `fit` was short and had no validation.
- **Cause:** The tuner saves its checkpoint before the trainer has loaders, and trains without callbacks, so nothing restored the position.
- **Fix:** At a checkpoint without loader states, the callback records the yield count of each started loader. When the same run loads it, the callback rewinds the trainer's loaders.
- **Tests:** `test_first_epoch_after_lr_find_validates` and `test_lr_find_keeps_position_of_used_loader`, against a local cluster.
- **Cost:** None known.
