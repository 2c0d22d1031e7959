# `check-stop` approved a stop that left too few nodes to seal (B14)

- **Found by** the maintenance tester, a model.
- **Symptom.** Two of six nodes were "safe". After 384 MiB, a shard's PUTs got 503 "cannot seal".
- **Cause.** Only the margins of voters and parity were checked.
- **Fix.** Five nodes for which `Node.CanStoreChunks` holds must remain. `--allow-staging-only` waives only that check.
- **Test.** `TestStopMustLeaveEnoughNodesToSeal`.
- **Cost.** Two nodes of five or six need the flag. [One node](five-node-rolling-restart-refused.md) does not.
- **Not tried.** Sealing 2+2 on four nodes: it writes more than 2.0x, and the largest tile does not fit two chunks.
