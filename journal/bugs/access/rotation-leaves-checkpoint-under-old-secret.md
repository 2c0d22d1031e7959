# After a rotation, only the old node secret decrypted the map's checkpoint

- **Found by:** the operator tester, a model, on real processes.
- **Showed as:** every SSD was lost 5 s after the last step of a rotation. `status` had shown no lag, and `recover` asked for the discarded secret.
- **Cause:** a new secret changes no map version, so only the comparison every 10 s noticed it, and the lag left it out.
- **Fix:** the leader compares a digest of its secret at each scheduling round. A change counts like one of credentials: it is written within a second, and shows as lag if it is not.
- **Test:** `TestRotatedNodeSecretReachesTheCheckpointOfTheMap`.
- **Cost:** one HMAC for each round of one shard.
- **Not covered:** the second or two until that run, or while no checkpoint can be written. The runbook now says to keep the old secret until `status` shows no lag.
