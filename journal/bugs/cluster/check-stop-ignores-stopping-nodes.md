# `check-stop` approved a third node while two were shutting down (B12)

- **Found by** the maintenance tester, a model.
- **Symptom.** A loop of `check-stop && reboot` took three of seven nodes down together, and requests failed.
- **Cause.** A node serves for 5 to 35 s after SIGTERM, and its report did not show that it was stopping.
- **Fix.** The report has `is_stopping`. Such a node counts as one failure, so the health is `degraded` and `check-stop` waits.
- **Test.** `TestStoppingNodeCountsAsAFailure`.
- **Cost.** The health is `degraded` from the signal, not from the exit. Nodes of earlier releases do not report the field.
