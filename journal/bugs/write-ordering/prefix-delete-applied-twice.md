# One prefix delete deleted a key twice, and so an acknowledged put

- **Found by** the history tester, a model: once in a random history, then with a script on processes.
- **How it showed:** The response to one slice of a Go `DeletePrefix` was lost. Another client saw a key as deleted, and put it with `If-None-Match`. The same call then deleted it again, and returned 30,001 for 30,000 tiles.
- **Cause:** The stored result of a slice has its count and time, but not its end. For a repeated request, the leader returned the request's own cursor, so the client sent the range again as a new request.
- **Fix:** `shard/delete_retry.go`. The leader reads the first tile that is left to delete. If that is older than the slice, the slice ended before it, and the cursor is its key.
  Otherwise, or if the keys have moved to another shard, the call ends with `ErrUnknownOutcome`. No format or message changes.
- **Rejected on paper:** Storing the end, which needs a new format. Repeating the range with a time limit, which could skip an earlier tile silently. An error after every lost response, which would show each failover to the caller.
- **Test:** `TestPrefixDeleteWithALostResponseDeletesEachKeyOnce`; its four cases with a put fail without the fix. The tester's script expected an empty prefix even after an error, so it now calls again after its check.
  It then had 18 violations in 18 trials without the fix, and none in 16 with it.
- **Cost:** Those 16 calls returned the error. So does a call without any put, if it loses a response and over 16,384 of the next tiles are under 10 s old. After a lost response, the remaining directories of that batch are deleted one by one.
- **Two holes in the first form,** which its tester, a model, showed on processes. A put that was pending during the slice's scan is older than the slice but outlasts it, so the leader now reads on to a tile that is 10 s older, and gives up after 16,384.
  Reading only the next slice failed with a pending batch of 1,100 tiles
  (`TestPendingPutIsNotTakenForTheEndOfALostSlice`). An import backdates its tile, so the leader now remembers its last backdated write (`TestBackdatedPutSurvivesALostSlice`).
- **A regression of that form,** found and patched by a further tester, a model: a pending put that is also backdated passed for an old tile. A backdated write in the 10 s before the slice now gives the error too
  (`TestPendingBackdatedPutIsNotTakenForTheEndOfALostSlice`).
- **Open:** A new leader does not know that time (`TestKnownBugBackdatedPutIsDeletedAfterALostSliceAndAFailover`). By reading, a put can also be deleted again if it follows such a pending put and arrives
  between the repeated request and the next one, or if a split has just moved its part of the slice.
