# TileLoader yielded nothing in every second epoch

- **Found by:** the clients tester, a model.
- **Symptom:** Under Lightning or `zip`, epochs had 1000, 0, 1000, 0 tiles.
- **Cause:** The epoch advanced only when the generator was resumed after its last batch.
- **Fix:** It advances before the last batch is yielded. A saved state at the end of an epoch loads as the start of the next. Advancing at the start of the next iteration would make `while loader.epoch < n` run an extra epoch.
- **Test:** `python/tests/test_torch_epochs.py`: `test_epoch_ends_with_its_last_batch`.
- **Cost:** During the last step of an epoch, `loader.epoch` is already the next one.
