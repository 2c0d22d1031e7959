# One governor for background work

## Problem

Compaction, repair, batch deletes, stripe sends, the index's compactions and payload restores each had a pacer, with five definitions of "clients are
active". Only repair's measured anything. Four semaphores bounded the memory of reads and jobs, and none followed the machine's size.

## Decision

`admission.Governor` has a token bucket for each class, and one factor that follows the delay of small client writes: additive increase, and halving.
Each class's floor is the least rate of its former pacer. docs/compaction.md has the table.

| Question | Options | Choice |
|---|---|---|
| Signal | Round trips to peers; commit times of small writes | Both. Round trips miss the journal and the apply, and commit times are missing on a node that leads no put. Round trips are probed only during a rebuild, because seals would keep a probe running all the time. |
| Start of new work | The current factor; a slow start for each class | A slow start. The factor reaches 16 in a healthy cluster, which says nothing about a repair that has not begun. |
| A debt, when the rate changes | A fixed time of the next start; a balance in tokens | Tokens. Compaction's rate can be nearly 0 for one sample, which would fix a pause of hours. |
| Deletes under a trickle of puts | One definition of activity for all; a threshold for deletes | Any put starts pacing, but the base rate of deletes is unlimited below 100 puts a second. One put would otherwise slow an expiry for 10 s. |
| Memory | One FIFO semaphore; accounts in one pool | Accounts. A seal holds its tiles while it acquires memory for its stripe, so one queue could deadlock, and reads would wait behind seals. |

The limits on decodes, on waiting reads and on restores in flight stay apart: they bound bursts on the network, or share it fairly, and are far below the memory.

Two behaviours changed. Batch deletes may reach twice their former rate while writes are not delayed, and their test allows that. The index's compactions and
stripe sends are not paced 10 s after the last write.

## Measurements

Twelve throttled, RAM-backed nodes with 24 shards, 2 GiB, `--repair-delay 3s`, and `bench peak --s3 --scanners 200 --peak-multiple 0.5 --wave random`. One node is killed
after 3 s. The two builds differ only in the governor and the pool; payload restores had their former pacer in both. Runs alternate, and no request was refused.

| On a machine with a load average of 40 to 80 | Separate pacers | Governor |
|---|---|---|
| Time from the loss to full redundancy, s | 17.6, 16.8, 9.5 | 12.2, 22.0, 11.8 |
| Put p99 in the worst second after the failover, ms | 54, 45, 19 | 26, 55, 88 |
| Batch of 256 deletes, p50, ms | 18, 126, 14 | 65, 65, 67 |
| The same, p99 | 143, 144, 138 | 134, 144, 137 |

That machine's noise exceeds any difference.

Commit 8a035cd replaced the pacers, and 1756584 that of payload restores. No run on a quiet machine compares them yet.
