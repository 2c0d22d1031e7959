# A recovery from a stopped survivor lost the tiles that were compacted after it stopped

- **Found by** the tester of the change in bugs/checkpoints/full-cluster-waits-for-checkpoint.md, a model, on processes.
- **How it showed:** A follower of a full cluster was stopped, the others compacted, and then lost their SSDs. After `recover --yes`, about 7,000 of 21,600 kept tiles were unreadable.
- **Cause:** While no checkpoint fits, the leader frees the compacted segments that the last one does not need. The survivor is not behind that checkpoint, so its index is used, and names the freed segments.
  The compaction's stripes were then freed as orphans.
- **Rejected on paper:** Holding those frees while a voter is down. A full cluster with one node down would reclaim nothing, and set-aside state would stay stale.
- **Fix:** `jobs/adopt.go`. A leader after a recovery from a log that has broken segments reads the orphans of earlier generations. `segment.RebuildLayout` finds the geometry and the directory of each,
  and accepts them only if they encode to the same chunks. A tile with the key, size, CRC32C and MD5 of a member is relocated there by an ordinary log entry, which takes no capacity. No format changes.
- **Tests:** `TestRecoveryFromAStaleSurvivorFindsCompactedTiles` (662 of 1,150 tiles unreadable without the fix) and `TestRebuildLayoutFromChunks`.
  In three runs of the tester's script, 2, 0 and 2 of its tiles were unreadable. All four were staged in the survivor's index, so its log lacked their seal.
- **Cost:** In each term of such a shard, its orphans, purges and `unreadable` wait until the chunks are verified. With broken segments they also wait for slot table rebuilds and the search.
  That reads the orphans once, and holds the keys of the broken segments in memory.
- **Not covered:** The index has no MD5 of the content of a multipart object, or of a large object's pieces (`TestKnownBugRecoveryFromAStaleSurvivorLosesCompactedMultipartObjects`).
  The CRC32C alone is no evidence, because all content that ends with its own CRC32C has the same one. Nor does the search find a stripe with too few readable chunks on the nodes that are up,
  or a tile that the compaction has [staged](../space/compaction-stages-tiles-with-long-keys.md). The plan of `recover` warns of the first two.
  The unreadable stripe has `TestKnownBugRecoveryFromAStaleSurvivorLosesTilesOfUnreadableStripes`.

## Three faults during the search

The tester of the fix, a model, found these on processes, with 25,032 kept tiles, and wrote their fixes. None was a regression.

| Fault | Lost tiles | Cause | Fix | Test |
|---|---|---|---|---|
| A node is killed | 3,900 to 8,610 in 4 of 5 runs, then none in 3 | The five attempts, 400 ms apart, ended before the map had the node as down (3 s). | Attempts are 5 s apart. | `TestAdoptionContinuesAfterANodeStops` |
| The leader is killed between two slices of one stripe's moves | 156 to 374 in 4 of 12 runs, then none in 8 | The next search skips a segment that the state has. | A stripe's moves are one log entry of up to 2 MiB. | `TestAdoptionContinuesAfterALeaderChange` |
| A split ends before the search | 4,840 to 5,754 in 3 of 3 runs, then none in 3 | A child lists only its own orphans. | The copy of a split waits for the search. | `TestSplitWaitsForAdoption` |

- **Cost:** After a recovery from a log, a split waits in each term until the chunks are verified and searched. Failed searches keep the orphans for 20 s more.
- **Fixed later:** [Moves in several entries](adoption-skips-partly-committed-stripe.md), and [the end of the search after five failures](adoption-gives-up.md).
