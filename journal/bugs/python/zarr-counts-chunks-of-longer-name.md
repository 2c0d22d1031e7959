# `nchunks_initialized` raised for the array `1` if `10` existed

- **Found by:** a tester, a model, as a lead.
- **How it showed:** `ValueError: The first component of 10/c/0 does not start with 1.`
- **Cause:** Zarr passes an array's path to `list_prefix` without a final slash, and expects only that directory.
- **Fix:** `list_prefix` lists a directory, as `LocalStore` does.
- **Test:** `test_array_does_not_count_chunks_of_longer_name`.
- **Cost:** a program that lists by a partial name needs `Client.list_keys`.
