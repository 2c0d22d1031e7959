# A restarted reader of the feed missed deletes

- **Found by:** the testers of clients and of a user's path, both models. The pipe was found by reading.
- **How it showed:** A job that was killed in its first page never learned that a processed slide was deleted. `changes --event deleted` printed nothing for a purged study. `--cursor-file` advanced while its lines were still in a pipe.
- **Cause:** The first page had no cursor that repeats it. The command filtered by `event`, which is `changed` for a purge.
- **Fix:** The first page has `start_cursor`. Python and the command save it first, and `FollowChanges` yields it as an empty page. The command prints `purged`, also for `--event deleted`. On Linux it saves a cursor only once its pipe is empty.
- **Read, but not processed.** A job that works line by line, with any buffer, reads again only after it has processed all that it has. So a read of later bytes is an acknowledgement.
  The cursor now lags by one page, and the last line is printed again where no page follows. A blank line or a space in its place would break `json.loads`. Cost: one repeated line for each run, and a restart repeats the last page.
- **What no writer can close.** Behind `| jq | job`, the writer sees the same reads, and then the same close, whether the job fails before a line or after it. `TestKnownBugFilterThatReadsAheadHidesAFailedJob` shows that.
- **Test:** `TestChangesContinueFromACursorFile` in `cmd/stripeseal`, and `test_job_that_ends_in_its_first_page_learns_of_a_delete` in `python/tests`.
