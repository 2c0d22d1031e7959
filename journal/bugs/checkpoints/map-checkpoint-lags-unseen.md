# The map's checkpoint lagged unseen, so a revoked credential returned

- **Found by:** the recovery tester, a model.
- **Showed as:** a credential that was revoked 8 s before the loss of every SSD worked again, and `status` had shown no lag.
- **Cause:** each run for the map delayed the next by 1 s for each 16 KiB. With one of five nodes down, none could be written. The reported lag left the map out.
- **Fix:** the creation or revocation of a credential skips that delay, parts fit on three nodes, and the lag includes a map that has waited for over 2 s.
- **Test:** `TestLargeMapIsCheckpointedAfterARevocationAndShowsItsLag`, `TestPurgeWithANodeDownKeepsACheckpoint`.
- **Cost:** each change of credentials writes the whole map, at most once a second.
