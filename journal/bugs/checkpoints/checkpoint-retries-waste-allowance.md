# Checkpoints over their allowance were half written, and then outlived their tiles

- **Found by:** the stress tester, a model.
- **Showed as:** 2.2x after single restarts; 20 MiB of checkpoints on the disks of an empty cluster after 8 T.
- **Cause:** a run wrote parts until it exceeded the allowance, and each new leader did so again. The allowance that it then waited for ignored later deletes.
- **Fix:** a run is measured before its first part is written. The measurement expires once half of the tiles are gone, and the estimate of a base follows its share of the records.
- **Test:** `TestNewLeaderWritesNoCheckpointThatItCannotFinish` (2.19x without the fix, 1.79x with it) and `TestCheckpointOfDeletedTilesIsReplaced`.
- **Cost:** a run of several parts is read and compressed twice, the first time unpaced.
