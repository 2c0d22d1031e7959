# A gateway's resend counted as a further attempt of its caller

- **Found by** the core tester, a model: with 3% of the packets between nodes answered by a reset, the CLI's retries deleted 39 and 90 of 600 later puts.
- **Cause.** The leader counted a refusal for each RPC. A gateway repeats an RPC whose answer is lost, so one retry used up the refusals of two.
- **Fix.** The count is a set of response IDs, and a request in that set is refused again.
- **Test.** `TestResentAttemptCountsOnce`. The tester's script then lost 0 of 600.
- **Cost.** 8 bytes of the leader's memory for each refusal.
