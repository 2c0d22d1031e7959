# What a recovery left behind

- **An open upload kept the health `unavailable` for 7 days.** `recover` now aborts it, but only if it is listed between two statuses in which every node and disk is in service. Otherwise its part may return.
  Leaving such pieces out of the health was rejected on paper: `ok` would no longer mean full redundancy. Test: `TestRecoveryAbortsOnlyTheUploadsWhosePartsCannotReturn`.
- **Its audit gap could exist only in memory.** The report cannot wait for the record, because a full cluster frees space only after the report. So the map has the time of the report, and a query derives
  the gap unless it finds the stored one. A second recovery of the same group replaces that time. Test: `TestAuditQueryShowsTheGapOfARecoveryThatWasNeverStored`.
