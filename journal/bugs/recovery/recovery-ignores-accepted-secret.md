# `recover` ignored `accepted_node_secret`

- **Found by:** the recovery tester, a model.
- **Showed as:** during a rotation, every run asked for the setting that was already there.
- **Cause:** the coordinator decrypted the checkpointed map only with `node_secret`.
- **Fix:** it tries both.
- **Test:** `TestRecoveryReadsTheMapWithTheAcceptedNodeSecret`.
- **Cost:** none.
