# Overload: windows that follow the cluster's speed

**Problem.** At two to three times the capacity, some writes ended with an unknown outcome instead of a refusal. `write-path.md` has the fixed windows.

They were sized for a cluster that takes 500 MB/s. Four senders with eight slides each had 384 MiB in flight, which is 4 s of work for 12 nodes on three
cores. Leaders refused what had waited for 1 s, so bodies were sent and verified several times. Starved nodes then lost their leaderships,
and an interrupted write had spent most of its timeout in queues. Deletes had no window at all.

## Options

12 nodes on 3 shared cores, in RAM. Staged batches at four times the closed-loop rate of 18,500 tiles a second. One run each, unless listed.

| | 4 senders: tiles/s, unknown | 8 senders of 48 slides: tiles/s, unknown |
|---|---|---|
| Fixed windows | 15,900, 1,280 | 10,200, 19,648 |
| The leader's window adapts, to 100 ms | 19,500, 0 | |
| The sender's window adapts, to 250 ms (chosen) | 23,700, 0 | 16,600, 0; 13,300, 0 |
| Both | 21,700, 0 | 14,800, 128; 14,900, 832 |

The leader's window adds nothing, and a small one would let one stalled shard hold up the node's others.

- `sched.Window` shrinks to what would have completed in time, by Little's law. It grows only while at least half of it is used.
- The first rule reduced it once for each round trip, as TCP does. After a sudden slowdown a round trip is seconds, which was too slow.
- A key weighs 1 KiB, so that small tiles and deletes count. Deletes have their own window, because they must pass puts that wait for staging.
- With the window alone, S3 on those three cores still had 322 unknown outcomes, of shards that had lost their leader. So a write's timeout restarts with its first
  interrupted attempt. The longest write is now 2.5 timeouts instead of 1.5. This change was not measured alone.

A cost: a write that hangs for another reason also shrinks the window. While a catalog shard has no quorum, a sender's puts to new slides can
therefore hold up its other puts to the same shard.

## Result

The method is in docs/performance.md. Unknown outcomes at three times the capacity, in alternating runs:

| | Before | After (2f0bfa6) |
|---|---|---|
| Single calls | 17,192, 16,531, 24,766 | 0, 0, 0 |
| Staged batches | 832, 0, 0 | 0, 0, 0 |
| S3 | 233, 0, 0 | 0, 0, 0 |
| Longest single call | 7.8, 7.9, 7.7 s | 3.3, 3.3, 3.3 s |

Direct seals keep their fixed window. They had no error before or after.
