# With partitions, `complete_until` stops while a job keeps completing its images (open)

- **Found by** a tester, a model, in 8 of 8 runs on processes, without a fault. It is a regression: 35b706de lagged by 1 s, and d058243f has it.
- **Showed as:** with three partitions, and seven chunks a second into four Zarr images with a marker after each, `complete_until` stood still for the whole run, up to 147 s. No loss was seen.
- **Cause:** each retry of a marker compares the source's present parts, which are always ahead of their partition. The marker stays pending with its first checkpoint.
- **Made worse by 72420f16:** beside renames, each pass of `copyAgain` waits for new names, so a round takes up to 40 intervals instead of 4. That part has no test.
- **No fix was tried.** It was found in the last minutes. Advancing the marker's checkpoint would let `complete_until` pass an acknowledged marker that the backup lacks.
  The tester suggested storing it as a marker that completes nothing, and comparing the image again later, as `addProtectedImages` does.
- **Test:** `TestFollow/known-marker`, expected to fail. It stops the other partition, in place of a job that stays ahead of it.
