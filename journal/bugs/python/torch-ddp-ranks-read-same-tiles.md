# Every rank of Lightning's DDP read the tiles of rank 0

- **Found by:** the connectors tester, a model.
- **Symptom:** Two ranks covered 500 or 763 of 1,000 tiles.
- **Cause:** The rank was read in `__init__`, before the process group existed, and a missing `RANK` counted as 0.
- **Fix:** The rank is read at each use. `WORLD_SIZE` above 1 without `RANK` or a group raises. With a later group, the ranks compare their parameters in the first `set_epoch`.
- **Test:** `python/tests/test_torch_epochs.py`: `test_rank_comes_from_later_process_group`, `test_world_size_without_rank_is_rejected`.
- **Cost:** A dataset that only one rank iterates needs `rank=0, world_size=1`, even if it predates the group.
