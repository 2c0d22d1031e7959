# `complete_until` passes changes that the backup lacks

- **Found by** a tester, a model.
- **How it showed:** It passed 100 stale tiles of a slide that was scanned again during a round, and 20 unreadable ones. By reading, it also passed the deletes of scans, denied deletes and waiting holds.
- **Cause:** A key that appeared or vanished between two reads was dropped. Retries did not look for unreadable tiles. Only failed copies held the time back.
- **Fix:** Each key ends a round equal or pending, and each pending key keeps the checkpoint from before its round. Scans, holds and a retention that wait limit the time too. A delete that the backup forbids is listed in `protected_directories` and retried.
- **Failed on the way:** The retry of a denied delete took its directory off the list once the source had put the key again, although that put was denied too. The random test found it. The delay between two retries was 20 times their duration, so one stall postponed them for minutes; it now depends on their tiles.
- **Test:** `TestFollow/rescan`, `TestFollow/denied`, `TestFollowerUnderRandomFaults`.
- **Cost:** The lag grows during a delete scan, and by two rounds for a new hold.
