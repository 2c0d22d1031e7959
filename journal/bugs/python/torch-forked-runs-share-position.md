# Forked runs corrupted each other's epochs

- **Found by:** the clients tester, a model.
- **Symptom:** 9 to 25 of 90 epochs of three forked runs lacked tiles.
- **Cause:** All processes and loaders of a dataset shared one position, which each worker read at its first batch.
- **Fix:** A fork gets its own position, and so does each `TileLoader`. A new worker uses the value with which it was started.
- **Test:** `python/tests/test_torch_epochs.py`: `test_forked_process_has_its_own_position`.
- **Cost:** None known.
