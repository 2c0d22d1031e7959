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
| 3187b83e | Eight nodes with slow processors, slow or lossy links, and kills during the demotions | 1.2 million | 0 violations |
| 3187b83e | One shard with 32 KiB chunks, to page its segments | 1.4 million | Linearizable. The 63 reported errors are from my set-up: the 8 that were printed refuse tiles over that chunk size's limit. |
| 3187b83e | The same beside 6ff2f6d9, with the workload `sdk` | 1.2 million | A wrong set-up too: 16 keys of `sdk` are not linearizable, as is known for level 2. The 8 that were reported failed before the finalization. |
| ce663fa7, before its merge | Change feed, 48 shards | 1.2 million | 0 violations. An event follows each of 108,482 puts, and the 1,224 completed slides lack no tile in the reads that succeeded. |
| a1d63b43 | Slide index, 12 kinds of faults, 34 shards; 33,144 tiles indexed | 2.3 million | 0 violations |
| a1d63b43 | Upgrades, rollbacks and finalization beside 6ff2f6d9, without `sdk` and `large`; 46,304 tiles indexed | 3.2 million | 0 violations |
| d0069705 | Slide index, 12 kinds of faults, and abandoned writes behind a proxy | 2.9 million | 0 violations |
| b381ea58 | The same, on the frozen main | 2.1 million | 0 violations |

## Scripted checks

| Commit | Check | Result |
|---|---|---|
| b02f153d | Gets, heads, ranges, listings and archives of 11,440 tiles with odd keys, sizes and attributes, before and after indexing and a restart | 0 of 24,378 answers differ. |
| b02f153d | A purge of deleted, overwritten and self-copied indexed tiles | Six marker strings were in 6 to 25 files each before, and in none after. |
| b02f153d | The loss of every SSD, with 8,481 indexed tiles | Exactly the staged bytes are unreadable. No other answer differs. |
| 2d407968 | The loss of every SSD, and one copy from before the finalization | The level is 3 after the recovery. One schedule only. |
| 3187b83e | The three checks of b02f153d again, with a legal hold, expiry and scattered deletes | All pass. |
| aa6695a2 | Eight shutdowns without a flush of the ext4 that has all five nodes | 0 of 12,796 acknowledged puts lost, and no state set aside |
| d0069705 | A bucket over its quota: puts, parts, copies, completions, a restart, and its recreation | As documented. `--quota 0.4B` is rounded to "none". |

## Reviews, by reading

| Commit | Result |
|---|---|
| 3f4ffac4, a45d3e14, 1b970c73, 904f6681 | No loss or wrong answer found. The first calls `unix.ClockGettime` in `sched`, which Windows lacks. |
| f173a169, the erase test | Stricter: it now checks which table is kept. |
| 5c767cd7, `rollBackDisks` | Accepted. A partial rollback after an address swap is no longer simulated. |
