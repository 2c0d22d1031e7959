# A purge that kept failing never returned

- **Found by:** the core tester, a model.
- **Showed as:** with one of five nodes down, `purge` printed nothing and did not exit in 90 s.
- **Cause:** the leader forgot a failed purge, and returned a status that the router retries. The retry started the purge again.
- **Fix:** a purge is restarted for 20 s after its first failure. After that every poll gets the error, which reaches the caller at its timeout.
- **Test:** `TestPurgeThatKeepsFailingReturnsItsError`.
- **Cost:** a purge does not outlast a long outage.
