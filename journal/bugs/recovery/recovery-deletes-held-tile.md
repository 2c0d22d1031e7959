# A recovery deleted a held tile, or lost a hold

- **Found by:** the developer of legal holds, a model, who documented both as limits. The third cause is from a lead of the operator tester, a model.
- **Showed as:** a cut-off leader's uncommitted delete was applied after the hold. A hold that was set just before the loss of every SSD was gone.
- **Causes:** the forced replica applied its whole log. `set` did not wait for the map's checkpoint. That checkpoint had the time of its writing, although its leader's map could be much older.
- **Fix:** the survey and the forced replica end the log before the first entry that is not known to be committed and changes an existing held tile. Shard 1 answers the fence of a hold
  once the checkpoint has it, and writes no checkpoint with an older map. The checkpoint's time is that of the control leader's last answer.
- **Rejected:** applying that entry as protected. Later entries, such as an insert of the key, may depend on its effect.
- **Tests:** `TestRecoveryDeletesNoHeldTile`, `TestLegalHoldOutlivesEverySSDOnceItIsAcknowledged`, `TestRecoveryPrintsTheTimeOfAnOutdatedCheckpointedMap`. No test needs the refusal of an older map.
  `TestChildWithAMapFromBeforeAHoldDeletesNoHeldTile` and `TestRecoveredLeaderTakesNoHoldsFromAMapBeforeItsRecovery` fail without the older checks in `holdGate`.
- **Cost:** `set` takes up to 1.5 s and writes the whole map, and has an unknown outcome while no checkpoint can be written. A delete that was acknowledged before the hold is undone
  if no survivor knows of its commit. That is after the printed time.
