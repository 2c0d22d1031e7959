# `check-stop` refused the rolling restart of five nodes

- **Found by** the tester of the redundancy fixes, a model.
- **Symptom.** The runbook's `check-stop 1 && restart` exited with 1 on five nodes. The release of level 2 approves it.
- **Cause.** The fix of B14 required five remaining nodes for every stop.
- **Fix.** One node is approved, with a message that puts are limited to staging. Several nodes still need five others, or `--allow-staging-only`.
- **Test.** `TestRenewalKeepsShortCertificatesValidWithoutARestart`, in its original form.
- **Cost.** B14 stays open for one node of five: a shard refuses puts after 384 MiB (`TestPutsSucceedWhileOneOfFiveNodesIsStopped`, expected to fail). Four nodes cannot seal within 2.0x, and a refusal leaves the operator no smaller stop.
