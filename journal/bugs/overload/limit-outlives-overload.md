# A gateway's limit outlived the overload

- **Found by:** a tester, a model.
- **How it showed:** after a pause of 1 s, a nearly idle gateway refused 57 to 73% of range reads of large objects, or of puts that got 412, for as long as they came in bursts. Bursts of plain gets were refused for 17 s.
- **Cause:** only a success raised or ended a limit, and "this is a large object" and 412 counted as failures. And a limit grew by the successes of an interval, of which bursts have few.
- **Fix:** every final answer counts as served. A failure can end a limit too. A limit that was reached while all requests were prompt grows up to eightfold, to what would take half the target time.
- **Result:** the tester's script has 14, 36 and 118 refusals in the first 5 s with its three loads, and none later.
- **Tests:** `TestLimitEndsUnderPromptBursts`, `TestPromptRequestsBelowTheLimitDoNotMultiplyIt`, `TestFinalAnswersCountAsServed`.
- **Cost:** none measured. Under a steady overload the successes already justify twice that growth, and the simulated storms end as before.
