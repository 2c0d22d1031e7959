# A wider legal hold forgot the restorable time of a released one

- **Found by** a model that tested real processes.
- **Showed as:** a deleted tile under a hold on `study/case-1/` could not be restored one period after a hold on `study/` had replaced that hold, although the version was still retained.
- **Cause:** only the narrow record had the earlier `RestorableFrom`, and it expired with its own period.
- **Fix:** a released record stays while a hold covers it that has a later start and is in force or within its period. The strict order of the starts rules out cycles.
- **Rejected:** inheriting the time, since the wider hold's other keys lack those versions. Keeping the record for any overlap: a purge of its other keys would lose its restore limit
  after one period, and a restore to the early time could then delete live tiles. A partial overlap [was fixed later](overlapping-hold-forgets-restorable-time.md).
- **Cost:** the record counts towards the 8 MiB of holds, and keeps its prefix in the control group, until the wider hold has expired. No more versions are kept.
- **Tests:** `TestWiderHoldKeepsTheRestorableTimeOfAReleasedHold`.
