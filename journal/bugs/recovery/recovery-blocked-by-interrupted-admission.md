# An interrupted admission blocked every later `recover`

- **Found by:** the recovery tester, a model.
- **Showed as:** "send the map to node 3: peer has no handler for the method" on every run.
- **Cause:** an empty node whose incarnation was already in the map counted as serving.
- **Fix:** a node without an ID is always empty, and its readmission does not fence its own incarnation.
- **Test:** `TestRecoveryIsRepeatedAfterAnInterruptedAdmission`.
- **Cost:** none.
