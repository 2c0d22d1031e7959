# A leader whose SSD hung kept its shards, and their reads failed (F13)

- **Found by** the storage tester, a model (`storage/hung_ssd_leader_blocks_reads`).
- **Showed** as GETs that got 503 after 5 s, until the hang was reported after about 10 s.
- **Cause:** a leader handed over only if a journal sync was late, and reads cause none.
- **Fix:** it also hands over once the SSD has had a pending read for five ticks without finishing any. The end of its term answers the reads that
  are blocked in the index, so the router repeats them. The longest GET of the case took 0.6 s.
- **Test:** `TestReadsSucceedWhileTheLeadersSSDHangs`.
- **Cost:** two atomic additions for each device read, and a list entry for each index miss; not measured.
- **Not covered:** a listing that is already blocked in the index still times out.
