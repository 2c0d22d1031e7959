# The example job skipped an image for good while its labels were written

- **Found by** a tester, a model, from reading. The fixer, a model, reproduced it with the example as a process.
- **Cause.** `require_complete` raises while `S.zarr/labels/` is incomplete. The job then waited for the next completion of `S.zarr/`, but labels cause no event of their image.
- **Fix.** The completion or deletion of labels makes the job read their image, unless it has just done so.
- **Test.** `test_job_reads_an_image_once_its_labels_are_complete`.
