# One hung SSD blocked a purge, and every later one (F10)

- **Found by** the access tester, a model (`access/hung_ssd_blocks_purge`).
- **Showed** as a purge without output after 120 s.
- **Cause:** the node answered pings while its erase blocked, so the leader waited for the call's timeout of 10 minutes.
- **Fix:** the node fails the call once its watchdog reports the hang. The case's purge exits with 3 after 42 s.
- **Test:** `TestEraseEndsOnceAHungSSDIsDetected`.
- **Cost:** none.
- **Failed attempt:** a test in `simtest` passed without the fix, because the hang was detected during the chunk store's erase.
