# A restarted reader of the feed missed deletes

- **Found by:** the testers of clients and of a user's path, both models. The pipe was found by reading.
- **How it showed:** A job that was killed in its first page never learned that a processed slide was deleted. `changes --event deleted` printed nothing for a purged study. `--cursor-file` advanced while its lines were still in a pipe.
- **Cause:** The first page had no cursor that repeats it. The command filtered by `event`, which is `changed` for a purge.
- **Fix:** The first page has `start_cursor`. Python and the command save it first, and `FollowChanges` yields it as an empty page. The command prints `purged`, also for `--event deleted`. On Linux it saves a cursor only once its pipe is empty.
- **Still open:** A pipe shows what was read, not what was processed. That would need an acknowledgement.
- **Test:** `TestChangesContinueFromACursorFile` in `cmd/stripeseal`, and `test_job_that_ends_in_its_first_page_learns_of_a_delete` in `python/tests`.
