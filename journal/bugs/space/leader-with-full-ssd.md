# A leader whose SSD was full kept its shards, and refused their writes and deletes (F5)

- **Found by** the storage tester, a model (`storage/leader_with_full_ssd`).
- **Showed** as 9 of 30 failed deletes, over 30 s after one SSD of seven had filled.
- **Cause:** only a pending journal record started a handover, and a leader that refuses everything has none.
- **Fix:** peers learn whether a node's SSD is [nearly full](full-ssds-refuse-deletes.md). Such a leader hands over to a voter with room, which does not hand back.
- **Test:** `TestLeaderWithAFullSSDHandsOver`.
- **Cost:** the other nodes lead more shards meanwhile.
