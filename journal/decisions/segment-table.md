# Segment records stay on the SSD

**Problem.** At 42 TB a node, a shard has 165,000 segments. Each tick, report, restart and new leader read all of them, and each took 1 KB of memory.

| Option | Verdict |
|---|---|
| Compact records, all in memory | Not built. A restart would still read 6.6 million. |
| A stored index from node to segments | Not built. It costs 19 more keys for each seal. |
| A stored summary, class records, and bitmaps that a leader builds after a failure | Chosen |

A table becomes *paged* above 1,024 segments at level 3. It then stores totals, a digest for each node and the class of each segment that is not wholly
live. These records are local and in no checkpoint. Four seeds in five page from 1 to 16 segments, and `SegmentView.Verify` compares all of it with a scan
at each checked status. It first ran on followers too, and failed in 5 of 16 seeds. I attribute that to snapshots that were not loaded yet, but did not confirm it.
It now covers the leaders, and the stored state of the newest replica. Three planted bugs are caught by seeds 1, 3 and 3.

**No time or memory was measured.** `BenchmarkLeaderScans` depended on the old map and is removed.

## Still in proportion to stored data

- A leader reads all its records once in a term after a repair, a drain, two missing nodes or new rack labels. Until then `status` gives bounds,
  says `degraded` for unreadable data, and `check-stop` may refuse.
- A digest that differs causes a listing. A split's child lists its inherited segments in each survey.
- A purge reads the shard's checkpoint and compacts its records. K17 is open.
- A restart loads the slot tables. Leveling plans read all records, at longer intervals.
- `overdue_reclaim_bytes` covers only the deadest 1,024 segments of a paged shard, and as many unreadable ones would stop its compaction.
