# Chunks of an interrupted Zarr call appeared in the array that replaced it

- **Found by** the clients tester, a model, on real processes without a fault: after Ctrl-C and `create_array(overwrite=True)`, 2 of 8 new arrays had old chunks.
- **Cause.** A cancellation closes the connection, but the leader may still commit. Only a change of the key stops that, and `delete_dir` deleted only the keys that it listed.
- **Fix.** The process remembers each set that has ended without a known outcome, and `delete_dir` deletes those keys too.
- **Test.** `test_held_set_does_not_outlive_delete_dir`.
- **Cost.** One dictionary entry for each such set, until a `delete_dir` covers it.
- **Not covered.** The sets of another process. That needs a prefix delete, which S3 lacks.
