# `status` overstates the survivable failures

- **Found by** the simulation fixer, a model, with the check of each status against the disks that it added to `TestRandomFaults`: 10 of the first 32 seeds. It was not tried on processes.
- **How it showed:** With two holders of a stripe dead or wiped, `status` and the metric said 1, and `status` omitted "Stop all maintenance". Health was `degraded`, so `check-stop` refused.
- **Causes:** The failures that a shard knew of, and those that only `status` saw, were each subtracted from 2, and not added. Chunks that a leader had not verified counted as
  present, also those of a wiped node that was up again. So did those in a report that was based on an older map.
- **Fix:** The count starts from the chunks that the leaders have verified under the current map, and each failed node that the map still has as up lowers it.
  A voter that does not answer, and that its leader still counts, lowers the count for staged payloads. So does a voter that has just failed beside one that is behind (one seed in 540).
- **Tests:** `TestSurvivableFailuresCountOnlyVerifiedCopies`; `TestRandomFaults`, with the planted bugs `offline-chunk-counted` and `drained-with-chunks`.
- **Cost:** A failed voter can count twice until the map has it as down. The count is 0 after a change of leader until that one has verified its chunks, while health is `degraded` anyway. If that takes over a minute,
  `StripesealNoFailureMargin` fires. The time was not measured at scale.
- **Not covered by the check:** a count of 0; chunk contents; whether a stored replica votes. Payloads are read from the journal's index, not from the SSD.
