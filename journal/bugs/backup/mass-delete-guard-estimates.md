# A mass delete empties the backup without a suspension

- **Found by** a tester, a model.
- **How it showed:** The backup lost 120,000 of 125,000 tiles after a purged delete, and after an interrupted round. New puts and the end of the fixed day had the same effect.
- **Cause:** The guard kept an estimate of the size. Scans subtracted nothing from it, and interrupted rounds added nothing.
- **Fix:** Deletes are counted by the hour over a sliding day, and the count is saved before they are sent. The size is counted in the destination. Only the scan that a reset or a first `--delete` has asked for is exempt, and only for slides that have not changed since. A comparison no longer deletes, so that the two kinds cannot mix.
- **Rejected:** Taking the remaining tiles plus the deleted ones for the size: new puts then raise the limit.
- **Failed on the way:** Under a prefix, the count had each completed numbered slide twice, so the guard never suspended. A tester, a model, found that, and also that sending group by group used up the whole limit: 26,696 of 125,000 tiles were left. A round now counts all its deletes first.
- **Test:** `TestFollow/count`, `TestFollow/guard`, `TestFollow/guard-under`, `TestDeleteWindowSlides`, `TestFollowerUnderRandomFaults`.
- **Cost:** One more save for each 16,384 deletes of a round, a second listing if it has more, and a count of the tiles whenever the deletes of the day have doubled. A kill can leave up to 16,384 deletes counted twice. A bucket that replaces over half of its tiles in a day is now suspended.
