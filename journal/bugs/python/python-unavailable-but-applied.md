# A Python put raised UnavailableError after it was applied

- **Found by** the history tester, a model, once, behind a resending proxy during a partial partition.
- **Cause.** The 503 answered the second copy. A retry with the same ticket finds the first, but `retry_timeout` had ended.
- **Fix.** Before it gives up, the client resolves each refused request. It then succeeds, raises `UnavailableError` for `WriteNotApplied`, or else raises `UnknownOutcomeError`.
  A shard that was down before the call gives a ticket without a fence, with which no copy is applied, so that stays `UnavailableError`.
- **Test.** `python/tests/test_refused_copies.py`, on processes. The proxy of `test_each_request_of_a_batch_has_its_own_outcome` now forwards the resolution of the put that it refuses.
- **Cost.** One more request before a write fails. An outage that begins after the ticket, or an overload that also defeats the resolution, now gives `UnknownOutcomeError`.
- **Not covered.** "cluster is full" is not resolved: the leaders forget a ticket before the default `retry_timeout` ends, so the outcome would be unknown for every write to a full cluster.
