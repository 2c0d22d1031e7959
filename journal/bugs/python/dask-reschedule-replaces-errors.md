# A released dask task failed on other Zarr stores

- **Found by:** the tester of the Python fixes, a model.
- **Symptom:** `Group.get` of a missing name in a `LocalStore` raised `Reschedule`, and the task's write was lost. It was a regression of 2440a87.
- **Cause:** `watch_dask_task` replaced every exception of a cancelled task, also the `KeyError` that `Group.get` catches.
- **Fix:** It replaces only this package's errors, and groups that contain one.
- **Test:** `test_cancelled_task_gets_errors_of_other_store`.
- **Cost:** None known.
