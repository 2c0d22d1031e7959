# The audit log counted more deletes than there were tiles

- **Found by** a tester, a model, once: 67,154 expiries for 48,894 tiles. The fixer, a model, reproduced it with three concurrent prefix deletes: up to 24,730 for 18,000. Expiry takes the same path, but was not reproduced.
- **Cause.** A slice recorded every key that it had collected, also if another slice had deleted that key before its commit.
- **Fix.** It records as many as its commit has deleted, and none if that is 0.
- **Test.** `TestConcurrentPrefixDeletesAuditEachTileOnce`.
- **Not covered.** A result has only a count. A slice of several slides that loses some tiles keeps one for each slide, and may take the difference from the wrong slide.
