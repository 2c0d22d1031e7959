# A purge test counted a table without records

`TestErasePatternKeepsTheTableOfTheWriteHistory` failed in 14 of 40 runs, because it required exactly three table files. A compaction sometimes leaves a fourth, smaller one.
Its file number places it among the filler tables that rotate the manifest. The history's table was kept in every run that was inspected.

The test now finds the table of each record by its content, and requires that only the history's is kept. It passed 40 of 40 runs, and fails without `KeyPattern.Excluded`.
