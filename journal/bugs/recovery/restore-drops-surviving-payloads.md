# A restore lost staged tiles that an outdated member still had

- **Found by:** the tester of the recovery fixes, a model, by reading; reproduced in the simulation.
- **Showed as:** a member stopped with a whole payload. The shard continued from its newer checkpoint, and the tile was unreadable.
- **Cause:** a checkpoint has no records of payloads, so the restore marked every staged tile as lost.
- **Fix:** it takes those records from the best copy, live or set aside, if that is of the checkpoint's shard and generation. The leader marks what it cannot decode, as after any recovery.
- **Test:** `TestRestoreKeepsTheStagedTilesOfOutdatedMembers`.
- **Not covered:** payloads that the copy has not applied, journals without any index, and a child that continues from its parent's checkpoint.
