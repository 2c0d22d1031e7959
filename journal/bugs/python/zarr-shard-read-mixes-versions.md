# A sharded Zarr array returned another chunk's data

- **Found by:** the connectors tester, a model.
- **Symptom:** While a neighbor in its shard was rewritten, 30 of 153 reads of an unchanged chunk were wrong. Zarr's `LocalStore` behaves alike.
- **Cause:** The shard's index and the chunk are separate range GETs, which can see different versions.
- **Fix:** The store remembers the ETag of a task's last range read in a context variable, and raises if the next range of that key has another. The store cannot repeat the read itself, since Zarr holds the offsets.
- **Test:** `python/tests/test_transfers.py`: `test_shard_replaced_after_its_index_was_read_is_an_error`.
- **Cost:** Such a read raises `UnavailableError`.
