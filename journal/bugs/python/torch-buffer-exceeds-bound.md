# A worker held over three times buffer_size

- **Found by:** the connectors tester, a model.
- **Symptom:** With tiles of 200 B and 256 KB, the peak was 3.3 times `buffer_size`.
- **Cause:** Blocks were a tile count from the mean size of the index.
- **Fix:** Index format 2 stores the size of each range, and blocks are equal in bytes. An index of format 1 keeps its order, so that its saved states resume exactly.
- **Test:** `python/tests/test_torch_epochs.py`: `test_buffer_size_bounds_blocks_of_mixed_tiles`.
- **Cost:** An index must be rebuilt to get the bound, and the earlier package cannot read format 2.
