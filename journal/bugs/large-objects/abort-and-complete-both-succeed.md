# Abort and Complete of one upload both succeed (E11)

- **Found by** the fleet tester, a model.
- **How it showed:** 200 and 204 in 3 to 7% of concurrent rounds.
- **Cause:** The abort deleted the record without looking at the key.
- **Fix:** After that delete, the abort makes the fences of commits in flight stale, and reads the key. If the upload has written it, the abort gets `NoSuchUpload`.
- **Test:** `TestAbortAndCompletionNeverBothSucceed`.
- **Cost:** One more write and read for each abort.

That left a Go client whose credential may not read and delete the key, and an object that is replaced between its completion and that read. Claiming the record in the completion would cover both, but a writer that crashed after its claim would leave an upload that cannot be aborted.

Second fix: the key's leader now fences and looks on the caller's behalf, which needs only `write`. Every replica remembers the last 16,384 uploads whose objects it has replaced or deleted (`TestUploadWithACommitTakesNoAbortAndNoPart`).
A late part uses the same query.

Third fix, for a leader that restarts and forgets: the delete of the record decides. An abort must make that delete itself, and have the same leader before and after it. A completion that does not make it must still find its commit (`client/upload_end.go`;
`TestAbortAndCompletionDoNotBothSucceedAcrossARestart`, `TestAbortThatClosesACommittedUploadFailsAcrossARestart`). An abort takes one more read, and has an unknown outcome if that leader changes meanwhile.
It also covers a commit that a concurrent overwrite supersedes, which leaves no removal. The tester of the second fix, a model, saw that once in 173 races on processes (`TestAbortAndSupersededCompletionDoNotBothSucceed`).
Of two concurrent completions of one upload to a contended key, one can now get 500 (12 of 150). Not covered: a leader or gateway of version 2.
