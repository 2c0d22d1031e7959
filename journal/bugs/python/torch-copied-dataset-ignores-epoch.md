# A pickled dataset repeated one partial epoch

- **Found by:** the clients tester, a model.
- **Symptom:** With persistent workers, every epoch after a resume had the same 232 of 1,000 tiles.
- **Cause:** The position was a shared tensor, and a pickled or copied tensor is not shared.
- **Fix:** `_position.py`: each copy allocates shared memory of its own for its workers.
- **Test:** `python/tests/test_torch_epochs.py`: `test_persistent_workers_follow_copied_dataset`.
- **Cost:** None known.
