# `check-stop` refused the rolling restart of five nodes

- **Found by** the tester of the redundancy fixes, a model.
- **Symptom.** The runbook's `check-stop 1 && restart` exited with 1 on five nodes. The release of level 2 approves it.
- **Cause.** The fix of B14 required five remaining nodes for every stop.
- **Fix.** One node is approved, with a message that puts are limited to staging. Several nodes still need five others, or `--allow-staging-only`.
- **Test.** `TestRenewalKeepsShortCertificatesValidWithoutARestart`, in its original form.
- **Cost.** B14 stayed open for one node of five: a shard refused puts after 384 MiB.
- **Second fix.** That limit bounds the backlog of slow seals, and protects nothing while no seal is possible. It now stays 192 MiB above the staged bytes then, and follows the backlog
  down afterwards, also under a new leader (`TestPutsSucceedWhileOneOfFiveNodesIsStopped`). One shard can so fill the journals for the others.
- **Still open.** Full journals, which computes to 3 GiB of tiles by default, and 262,144 tiles in a shard (`TestPutsSucceedWithFullJournalsWhileOneOfFiveNodesIsStopped`, expected to fail).
  A stripe on four nodes that survives two failures has at most two data chunks, so it exceeds 2.0x with its headers. One of 3+1 would make acknowledged tiles less safe than they were in staging.
