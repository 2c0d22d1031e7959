# `recover` printed a time after changes that it undid

- **Found by:** the recovery tester, a model.
- **Showed as:** with paused survivors, 12 of 16 shards printed the time of the resume, 21 s after the lost puts.
- **Cause:** the time was that of the last append, which a resumed node reads from its socket, or makes as a deposed leader.
- **Fix:** the time is that of the last put or delete among the copy's last 256 committed entries, or that of the checkpoint if it is later.
- **Test:** `TestRecoveryPrintsATimeBeforeThePauseOfItsSurvivors`.
- **Cost:** a shard without recent writes prints an earlier time than before.
