# A Zarr shard that was deleted during a read gave fill values beside its old chunks

- **Found by** the clients tester, a model, by reading.
- **Cause.** The store compared the versions of consecutive range reads only if the key still existed.
- **Fix.** A missing key counts as another version, so the read raises `UnavailableError`, as after a replacement.
- **Test.** `test_shard_replaced_after_its_index_was_read_is_an_error` with `is_deleted`.
