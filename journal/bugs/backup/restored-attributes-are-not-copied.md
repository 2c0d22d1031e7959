# A backup with a retention kept metadata that the main site had undone

- **Found by** a tester, a model, on d058243f: a restore undid a wrong self-copy, `complete_until` advanced, and the backup kept the wrong metadata.
- **Cause:** under a retention a copy is dated by its arrival, so equal content with an earlier time in the source counted as copied. A restored version looks the same.
- **Fix:** in the ranges that the feed names, the follower reads the attributes of such a tile, unless it remembers having made this very copy. That memory is 32 MiB, and only for a destination with a retention. A forgotten copy is read once more.
- **A second bug:** the Go client reported the requested time of a backdated put, although the retention had replaced it. The test's count of reads showed it.
- **Rejected:** reading the attributes in comparisons and plain imports too, which reads the whole bucket. So a reset does not correct metadata that an earlier release has missed, or that was restored during a suspension.
- **Tests:** `TestFailback/attributes`. `TestFollow/known-metadata` shows the suspension, and is expected to fail.
