# A conditional Python put got 412 after it was applied

- **Found by** reading, as an open lead. The Python fixer, a model, reproduced it on real processes in 48 of 48 cases: behind a proxy that resent it, an applied `put` with `If-Match` raised 412, or `NotFoundError` after a later delete.
  After a lost response it raised `UnknownOutcomeError`. A large put with the header `If-None-Match` did the same.
- **Also found by** the clients tester, a model, independently. Its script passes with this fix.
- **Cause.** The gateway checks those conditions itself, before a leader can find the first copy by its request ID. It also checks them in a resolution.
- **Fix.** After a failed condition, the client resolves its ticket. The resolution of a conditional put has no headers and no content, which are not part of the request ID. It needs no change of the gateway.
- **Tests.** `python/tests/test_conditional_puts.py`. The 48 cases succeed. Five threads that incremented one counter with `If-Match` had 137 successes, 367 412s, no unknown outcome and the final value 137.
- **Cost.** One more empty request for each failed condition, except with `if_absent=True`. If that request fails, the put raises `UnknownOutcomeError` instead of 412.
