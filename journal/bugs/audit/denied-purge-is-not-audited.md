# A denied purge left no audit record

- **Found by:** the access tester, a model.
- **How it showed:** `purge`, `node remove`, `recover` and `audit` were denied to a reader, who had no record.
- **Cause:** Each command starts with a query whose denial was not recorded.
- **Fix:** Those queries record their denials, and so do those of `unreadable`, certificate renewal and discarding records. The listing of holds says whether it precedes a purge or a delete, so a refusal by a hold is recorded too.
- **Test:** `TestRefusedPurgeAndDeniedQueriesAreAudited` in `internal/testing/simtest`.
- **Cost:** None.
