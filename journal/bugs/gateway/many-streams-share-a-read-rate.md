# Many batch reads under one read rate read almost nothing

- **Found by:** the tester of the gateway's fixes, a model.
- **How it showed:** of 128 concurrent Python batches at a rate of 200, 127 failed, and the next batch took 75 s. With version 2, 91 failed and the next took 1 s.
- **Cause:** each stream asked for one second of the rate, so its first bytes came after the caller's timeout of 15 s. Since bugs/gateway/read-rate-fails-batches.md,
  the abandoned streams kept waiting, and used up the rate.
- **Fix:** a stream starts with 1/128 of a second's rate, and adapts that to a read time of 2 s. All 128 batches then took 127 s, which the rate requires.
- **Test:** `TestStreamsThatShareARateStartWithSmallBatches`.
- **Cost:** up to seven more round trips at the start of a stream with a rate. A stream reads at least one tile at a time, so callers still time out if they far outnumber the tiles of one second.
