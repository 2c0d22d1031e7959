# Chunks of an interrupted Zarr call appeared in the array that replaced it

- **Found by** the clients tester, a model, on real processes without a fault: after Ctrl-C and `create_array(overwrite=True)`, 2 of 8 new arrays had old chunks.
- **Cause.** A cancellation closes the connection, but the leader may still commit. Only a change of the key stops that, and `delete_dir` deleted only the keys that it listed.
- **Fix.** The process remembers each set that has ended without a known outcome, and `delete_dir` deletes those keys too.
- **Test.** `test_held_set_does_not_outlive_delete_dir`.
- **Cost.** One dictionary entry for each such set, until a `delete_dir` covers it.
- **Not covered.** The sets of another process. That needs a prefix delete, which S3 lacks. The last case of the test is expected to fail.
- **Rejected.** Deleting every key of the old array's chunk grid. 250,000 absent keys took 3.0 s on five local nodes, so replacing a sparse array with a grid of 10^9 chunks would take over 3 hours.
- **A credential without `delete`** gets `AccessDenied` from each later `delete_dir` of that process, even for an empty directory. That stays: it cannot stop the set, so a success would bring this bug back.
  The error now names the set (`test_denied_delete_dir_names_set_that_it_cannot_stop`).
