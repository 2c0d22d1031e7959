# Independent check of the fixes for feature level 3

A helper who wrote no product code tested unchanged binaries of main. Data was RAM-backed, and the machine was shared with seven other helpers
(load 40 to 150 on 32 cores), so nothing here is a timing.

## Making the random simulation see four checks

With four safety checks disabled, the random tests passed. After simulated S3 callers were added, seeds 7, 5 and 4 caught the missing copy detection,
ticket fence and signature age.

Freeing a segment before its checkpoint was harder. Losing every SSD just after a compaction caught it once by luck, and then in 0 of 40 seeds: the window is
250 ms, and a freed chunk stays on the disk until its slot is reused. With failing checkpoint writes and six more slides before the loss, 6 of 40 seeds catch it.

## Findings

| Rule | Aimed at | Result | Control | State |
|---|---|---|---|---|
| Write history | Kills during splits under batch load (898b4bf4) | **Two nodes could never restart.** A child had stored a history record that ends in mid-write. | A history of under 256 KiB loads. | Fixed by 137e2e09 |
| Write history | One node's clock stops and then runs 1.5 times as fast (4d659370) | A deleted tile returned in 1 of 100 seeds. The loss and the gain cancel within one sample interval. | | Narrowed by d2df61d6; the rest is documented. |
| Write history | SDK retries of `CompleteMultipartUpload` on a contended key | 404 after a lost 200, for 4 calls in 270 s | | Fixed by d2df61d6 |
| Verified time | Clocks that boot at the time of a 30-day shutdown, are corrected, and confirmed (49e94d9c) | A 7-day rule deleted 5 of 5 tiles that were 20 s old. | Right or reset clocks lose none. | Fixed by a29e2deb, and rechecked |
| Verified time | All clocks slew at 8.3%, as chronyd does | Tiles expire early, without a warning. | At rate 1 they stay. | Fixed later, to 0.05% |
| Node health | A wrong MTU between two halves of the cluster (16e781c5) | Health `ok` while 1,600 of 1,600 reads failed | Groups of 1, 3, 4 and 6 nodes lower it. | Fixed by 3f3f4c26, and rechecked |
| Slide records | Seeds 1 to 300 (4d659370) | Seeds 174 and 290 had a missing record and diverging replicas. Their owner had already heard of both. | | Fixed by c2416187 |
| Space | `TestRandomFullClusters`, seeds 1 to 100 (910bfbcb) | 5 purges were refused. | | Reported |
| Space | `TestFullClusterRecoversFromLostDisks`, 40 seeds (44a34241) | With full disks and journals, seed 17 does not restore a wiped SSD's copies. | | Reported |

The simulation cannot find the first row: its histories stay far below one record's size limit. Any new size limit should be a setting that seeds can lower.

These held: delayed writes of unchanged keys beside lifecycle rules, other prefix deletes, purges, splits and bucket changes; and a purge left a completed slide's
directory name in no file. My first guess there was wrong: the purge's own prefix stays in the audit log, as documented.

## Runs

| Run | Commit | Result |
|---|---|---|
| History checker, SDK retries without faults | 6ff2f6d9; 4d659370 | 27 violations; 0 |
| The same under all default faults, 2.2 million key operations | 4d659370 | Only the 404 above |
| Beside 6ff2f6d9, with rollbacks and through finalization, 3.5 million | 7023246d, 05a7c615, 44a34241 | 0 violations |
| Full disks, wipes and purges, 1.0 million | 910bfbcb | 0 violations |
| 144 shards by splits, 6.6 million | 898b4bf4 | Linearizable, but the failed restarts above |
| `TestRandomFaults`, seeds 1 to 300; 301 to 700 | 16e781c5; 44a34241 | Pass |
| `TestRandomRecoveries`, seeds 1 to 100 | 910bfbcb | Pass |
| The 20 scripts of the open cases | b32f16de | 19 pass. The fix for `purge_rewrites_whole_index` was not merged yet. |

## Weakened tests, in their old form

| Test | Result | Decision |
|---|---|---|
| Added disks for a purge, erased machines, excused full journals, the wait for leveling, no hidden close with a fast clock | The default seeds pass. | Restored |
| `TestShardBoundariesHoldNoKey` | Fails on a boundary of four bytes | The new form stays: it accepts only a shortest separator. |
| `TestDrainOfANodeResumesAfterCrashes` | `check-stop` refuses, with four nodes left. | The flag stays. |
| `TestDisksAreChangedUnderLoad`, `check_proxies.py` | Each passed once. | The new forms stay: the old ones race with the drain and with the start of Node.js. |

## Second check, on 7cc16063

Another helper checked the changes after 898b4bf4, and read the test changes up to e054d05e.

**History checker.** Four minutes with the default workloads and `flat`, all 15 default faults, and splits from 4 to 65 shards: 14.6 million key operations, 0 violations.
Two old copies of an SSD's state were detected and set aside. Health then took 53 s to return; the cause of that duration was not examined.

**`purge --prefix-file`, on five nodes.** All 60 live tiles stayed identical, among them a held study and a longer name. No file kept a purged tile's content.

| File | Result |
|---|---|
| CRLF, a BOM, blank lines, duplicates | Purged |
| Empty, 1,001 names, a held name | Refused, exit code 1 |
| UTF-16, surrounding spaces, a mistyped name | A spelling warning, exit code 4. By the code, `--missing-ok` turns that into 0, so UTF-16 should be refused. |
| 1,000 names, 999 of them unknown | The erasure took 2 s, but only 531 receipts were printed in 84 s: each unknown name queries the audit log in turn. Stopped early. |

| Changed test | Review |
|---|---|
| `TestRandomFullClusters` deletes 20% instead of 2% (fd9a114c) | Weaker. The old form passes seeds 1 to 8, 32, 36, 67 and 76. In seed 91 the purge is refused for lack of space. |
| `sampleWear` (45089e7c) | Weaker: a sample can lack a node's counters, and health need not return. |
| `TestAuditRecordsOfReadsStayWithinTheAmplificationLimit` and the other tests of 80e137d2; 7cc16063 | Accepted by reading. Four expected failures now assert the documented limit; the losses remain. |

Stricter forms of the first two came too late to merge. Both pass with their default seeds.
