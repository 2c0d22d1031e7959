# A write with an old signature was refused although its key kept changing

- **Found by** one run of test/upgrade at a load average of 130. In `TestUpgradeUnderLoad`, a conditional S3 delete of a contended key took 2.58 s and got
  503 "the request was delayed or is signed with a slow clock". It fell into a rollback, which allows no error.
- **Cause.** `X-Amz-Date` is rounded down to a second. A request that is signed 0.84 s into a second and read 0.37 s later has a signature of 1.21 s, which is above
  `MaxFreshSignatureAge`. The leader refuses it if its key has changed since that date. A *late* write then waits for the next change, which answers it without an effect,
  but `resolveLateWrite` did not wait for a write that had only an old signature. The stall was not a wait for the cluster: `WaitForSlowSigner` holds the 503 for the
  signature's age and a second, and 0.37 + 1.21 + 1 = 2.58.
- **Evidence.** The two times are inferred from the nodes' logs, which do not show where the 0.37 s went. A script on five idle nodes without any fault held such a delete for 0.37 s,
  put its key meanwhile, and put it again 0.2 s after the arrival:

  | Build | Six deletes |
  |---|---|
  | 35b706de, dd6750b1, 5827acc0 | 503 after 2.58 to 2.60 s |
  | With the fix | 412 after 0.58 to 0.59 s |

  Two repeats of the unchanged upgrade test passed on each of dd6750b1 and 5827acc0.
- **Wrong guesses.** The leader search, the fewer pings, the later dates and the shared connections were suspected, but the released build has the same behaviour.
  The first script put the key in the signature's own second through S3, and nothing was refused: such writes are compared by their dates.
- **Fix.** A write with an old signature waits like a late one. It is never applied by that wait.
- **Test.** `TestOldSignatureOfAContendedKeyIsResolvedByLaterChanges`.
- **Cost.** A write that is refused all the same stays at the leader for 1 s, or longer while overwrites of its key run. The gateway usually held its 503 for over 2 s anyway.
- **Open.** A leader of an earlier release still refuses at once, so the upgrade test can still fail in this way on a starved machine. The 503 also remains if the key stays idle for a second,
  and for a put whose only later overwrites have fences from before its arrival.
