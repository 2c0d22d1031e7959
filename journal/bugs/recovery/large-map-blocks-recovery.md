# A map above one log entry blocked recovery

- **Showed as:** with 1,800 long legal holds, the recovered control group never committed its first map.
- **Fix:** any control command above 3 MiB is committed in byte slices of 1 MiB, and applied with the last.
- **Rejected on paper:** several deltas with rising versions. Version 2.1 could apply them, but a leader that is elected in between would plan on a map without its holds.
- **Test:** `TestRecoveryCommitsAMapThatExceedsOneLogEntry`, with a power failure between two parts.
- **Level 2:** a recovery may use parts there, because it cannot finalize first. A member of version 2.1 then stops with a version error.
