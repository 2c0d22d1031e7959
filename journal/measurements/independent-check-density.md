# Independent check of the slide index, paged segments, slow nodes and the change feed

A helper who wrote no product code tested unchanged binaries. Data was RAM-backed and the machine was shared, so nothing here is a timing.
[The patch](history-checker-level-3.patch) of the history checker now adds idle pyramids, slow nodes and a reader of the change feed.

## History checker

Seven nodes, whose kills lose unsynced writes. "Before its merge" is a commit of its author's checkout.

| Commit | Aimed at | Key operations | Result |
|---|---|---|---|
| 2d407968 | Control: all default faults; slow nodes | 1.4 million; 1.6 million | 0 violations |
| eeb68647, before its merge | Slide index after 1 s. `status` could not yet confirm any indexed tile. | 1.9 million | 0 violations |
| b02f153d, before its merge | The same with 85 shards, wipes, old disks, drains and purges; 46,768 tiles indexed at the end | 3.8 million | Linearizable. One "multipart upload not found", 15 ms after the start of a purge, which aborts uploads. Its key was not logged. |

## Scripted checks

| Commit | Check | Result |
|---|---|---|
| b02f153d | Gets, heads, ranges, listings and archives of 11,440 tiles with odd keys, sizes and attributes, before and after indexing and a restart | 0 of 24,378 answers differ. |
| b02f153d | A purge of deleted, overwritten and self-copied indexed tiles | Six marker strings were in 6 to 25 files each before, and in none after. |
| b02f153d | The loss of every SSD, with 8,481 indexed tiles | Exactly the staged bytes are unreadable. No other answer differs. |
| 2d407968 | The loss of every SSD, and one copy from before the finalization | The level is 3 after the recovery. One schedule only. |

## Reviews, by reading

| Commit | Result |
|---|---|
| 3f4ffac4, a45d3e14, 1b970c73, 904f6681 | No loss or wrong answer found. The first calls `unix.ClockGettime` in `sched`, which Windows lacks. |
| f173a169, the erase test | Stricter: it now checks which table is kept. |
| 5c767cd7, `rollBackDisks` | Accepted. A partial rollback after an address swap is no longer simulated. |
