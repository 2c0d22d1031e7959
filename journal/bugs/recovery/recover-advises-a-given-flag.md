# `recover` advised `--config`, which was given

- **Found by** the operator tester and the tester of the recovery fixes, both models, on processes with mixed releases.
- **Cause:** Only a node of this release coordinates a recovery. If every survivor ran version 2, the command printed the advice for a missing node secret.
- **Fix:** With a node secret, it says to restart the survivors with this release. Only the message changes.
- **Test:** `TestRecoveryWithOnlyEarlierSurvivorsAdvisesAnUpgrade`.
