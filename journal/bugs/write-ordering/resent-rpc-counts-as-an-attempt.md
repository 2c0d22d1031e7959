# A gateway's resend counted as a further attempt of its caller

- **Found by** the core tester, a model: with 3% of the packets between nodes answered by a reset, the CLI's retries deleted 39 and 90 of 600 later puts.
- **Cause.** The leader counted a refusal for each RPC. A gateway repeats an RPC whose answer is lost, so one retry used up the refusals of two.
- **Fix.** The count is a set of response IDs, and a request in that set is refused again.
- **Test.** `TestResentAttemptCountsOnce`. The tester's script then lost 0 of 600.
- **Cost.** 8 bytes of the leader's memory for each refusal.

## The first attempt

- **Found by** the tester of that fix, a model: 90 of 600 deleted tiles returned. The resend of an applied conditional put or marker found itself in the history, and counted as a refusal, although it got its first result.
- **Fix.** A request that is among the applied ones is not counted.
- **Test.** `TestResentFirstAttemptUsesUpNoRefusal`.
