# Python reported an applied put as rejected

- **Found by:** the connectors tester, a model.
- **Symptom:** A lost response and a revoked credential gave `RequestError`, with the new content stored.
- **Cause:** A rejection of the retry was raised without regard to the earlier attempt.
- **Fix:** After an ambiguous attempt, only a leader's answer decides the outcome. Any rejection gives `UnknownOutcomeError`.
- **Test:** `python/tests/test_write_outcomes.py`: `test_denial_after_lost_response_is_unknown_outcome`.
- **Cost:** None known.
