# Tests that were weakened before 35b706de

**Found** by a review (a model's) of the history since 6ff2f6d9. Each was put back into its old form and run.

| Test | Weakened by | Result |
|---|---|---|
| Restores after clock faults | `mayMisdateChanges` | Removed with [the fixes of restores](../restore). |
| `TestSealThatCannotBePlacedWritesNoChunk` | 428a45ce waited for further seals | Restored; it passes. That commit's retry of a restore with "lost" tiles remains only while the test has unmounted disks. |
| Healing of the random simulation | 7f6c55f6 erased disks that a node refuses | Kept. The old form fails with seed 170 on a right refusal: a machine with an empty SSD has disks whose node ID a running machine has, and cannot know that they were not taken from it. The step erases only in that state, and only after an address swap. |
| Rollbacks after an address swap | 5c767cd7 rolled back only whole machines | Restored: the SSD or the capacity disks alone are rolled back too. |
| The feed's checker | 8b413081 excused a purged nested slide | Narrowed, after the review: it now also needs a delete of the slide's marker. The old form passed 300 seeds, and then failed seed 83 of 09aae996, where a `purged` change followed the slide's `completed`. The manual tells a reader to drop the slide then. |
| The feed's checker | f2aadf0c excuses a put that raced with a delete | Kept. Such a put is ordered just before the delete and never applied, so no state differs from one without it. A put that any read has seen still needs its event. |
| `runTrial` | 09d4c957 forced fragments on three seeds of four, and so on every test with one seed | Even seeds, and so those tests, have the default code. Odd seeds keep fragments, which the default gives few tiles of the tests. |
| `test/scale/slide-indexes.sh` | 99% indexed became 80%, and one verification went | The verification is back, and 99% is required unless the amplification is above 1.87, where tables wait for the write budget; then 90% is. With 2 million tiles of 600 bytes, 99.9998% were indexed and no answer was wrong. With 4 million of 200 bytes, 92% were after 4 minutes, at 1.91x. |
| `TestOpenLoopPutsShareSyncs` | 3382264b: 0.6 syncs for each put at the peak share became 1.4 at 600 puts a second | The old form fails with 0.83. That commit turned aligned rounds off at the peak share on purpose, since they cost L1 5 ms, and the next test requires that. The test now also bounds the peak share, at 0.95, and new journal files, at 2.4 (measured: 2.22). |
| `FullClusterReclaimsAlthough…`, `RepairLeavesTheReserve…` | 2798c91f, 819f68eb | See [the tests of full clusters](weakened-tests-space.md). |

With the default code, `TestSlowNodeIsNamedAndAvoided/10_Mbit_per_second_of_node_1` failed on c9ba4a74: one request took 1.62 s against 1.5 s. It passes since edd95142, which avoids slow nodes sooner.

## Review

A model that wrote none of these read them, and ran the seal test and the repair test.

- Restored: the seal test, the rollbacks, the nested slide and `runTrial`. Justified exceptions: the healing step and the raced put.
- The repair test's replacement is strict: all four seeds fail with the repair disabled.
- **Still weaker than their old forms:** the syncs at the peak share, the 90% of `slide-indexes.sh`, and `checkReclaimWithLargeCheckpoint`.
  That one's load has written over 2.7x before it waits, so its condition on the budget always holds, and its first phase ends after 3 s with nothing reclaimed. It thus proves only that the pressure ends.

## Made stricter after that review

| Test | Now | Result |
|---|---|---|
| `checkReclaimWithLargeCheckpoint` | It fills until puts have been refused for 7 s, and counts only accepted tiles as deleted. A second variant deletes tiles with short keys, so the checkpoint stays large, and has the old assertion: half of the bytes reclaimed without puts. | Passes. The variant with a split had taken a [transient refusal](../space/split-counts-the-quota-twice.md) for a full cluster, and deleted at about 76% full. With long keys the first phase still proves only that the pressure ends. |
| `slide-indexes.sh` | 99% of the sealed tiles, whatever the amplification. The default tile has 300 bytes, not 200. | 2 million tiles of 300 bytes: 98.6% of all tiles, the staged ones included, at 1.80x. Of 200 bytes: 45%, at 1.86x; all tables would make 1.95x, which is beyond the budget. Only the indexing was run, not the faults. The run with 150 bytes in docs/scale.md passes `INDEXED_SHARE=0.9`. |
| `TestOpenLoopPutsShareSyncs` | 0.9 at the peak share, not 0.95 | Measured: 0.857. The old 0.6 is one sync in 5.6 ms on each node, a mean wait of 2.8 ms. The next test forbids the rounds that gave it. |
| The random mixes' wear | At most one copy of each tile and its metadata, without the tenth and the second record. Seed 23 may write 4.17x, not 7.33x. The rescans' expected failure must stay under 2.09x. | Seeds 1 to 40 pass. |
| Their dead bytes | A sixth of the live bytes for every mix, with large records after the checkpoints' deadline. Only a spent budget allows half. | Seeds 20 (36%) and 35 (18%) need that exception, which is in the known issues. The other 38 keep the sixth. |
