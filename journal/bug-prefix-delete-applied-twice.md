# One prefix delete deleted a key twice, and so an acknowledged put

- **Found by** the history tester, a model: once in a random history, then with a script on processes.
- **How it showed:** The response to one slice of a Go `DeletePrefix` was lost. Another client saw a key as deleted, and put it with `If-None-Match`. The same call then deleted it again, and returned 30,001 for 30,000 tiles.
- **Cause:** The stored result of a slice has its count and time, but not its end. For a repeated request, the leader returned the request's own cursor, so the client sent the range again as a new request.
- **Fix:** `shard/delete_retry.go`. The leader reads the first tile that is left to delete. If that is older than the slice, the slice ended before it, and the cursor is its key.
  Otherwise, or if the keys have moved to another shard, the call ends with `ErrUnknownOutcome`. No format or message changes.
- **Rejected on paper:** Storing the end, which needs a new format. Repeating the range with a time limit, which could skip an earlier tile silently. An error after every lost response, which would show each failover to the caller.
- **Test:** `TestPrefixDeleteWithALostResponseDeletesEachKeyOnce`; its four cases with a put fail without the fix. The tester's script expected an empty prefix even after an error, so it now calls again after its check.
  It then had 18 violations in 18 trials without the fix, and none in 16 with it.
- **Cost:** Those 16 calls returned the error. After a lost response, the remaining directories of that batch are deleted one by one.
- **Not covered:** The evidence is the tile's modification time. A new tile that an import has backdated is still deleted again, as is one in the part of the slice that a split has just moved. Neither was reproduced.
