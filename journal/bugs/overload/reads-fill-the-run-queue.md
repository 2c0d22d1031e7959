# Excess reads filled the run queue, and live nodes appeared to have failed

- **Found by** the measurement of L9, and traced by a fixer. Both are models.
- **How it showed.** At twice their capacity for cold gets, six nodes on two cores served 67 to 76% of it, and read 3.3 bytes for each byte served, against 1.6 in a closed loop.
- **Wrong guess.** We had blamed the cost of refusals. In most of those runs the gateways refuse almost nothing: the generator has 1,024 connections for each, so the overload is a closed loop of 6,144 reads, and no limit starts.
- **Cause.** A leader started a goroutine for each read that misses the cache. Thousands were runnable at once, and the readers and writers of its connections waited behind them for over 700 ms.
  Peers then reset those connections and resent every call, searched for leaders, and decoded around the node. Counters in a patched build showed, for each 3 s, up to 1,900 calls lost to "peer is unresponsive",
  up to 49,000 polls of requests that waited for a search, and a fifth more bytes read for decodes. Each poll also scanned all waiters of its `sched.Event`.
- **Fix.**
  - `rpc.taskPacer` starts 16 reads, or 4 for each thread, in each pass through the run queue. The others wait in a plain queue, with no goroutine or timer. Reads that wait for disks are not limited.
  - A read that has waited there for 2 s is refused before its lookup, so a leader starts no chunk read for a gateway that has timed out. After a second refusal, the router retries only if as much time remains.
  - That queue counts as congestion for the gateway's limit, since probes no longer see it. Reads leave a quarter of the handlers to writes. A waiter leaves an `Event` in constant time.
- **Tests.** `TestExcessReadsWaitOutsideTheRunQueue` (3,000 runnable goroutines before), `TestReadThatHasQueuedForTooLongIsRefused`, `TestRefusedReadIsNotRetriedPastItsTimeout`, `TestReadBacklogLeavesHandlersForWrites`.

## Runs

The load of `targets.sh l9`, on a machine with a load average of 50 to 180. One closed loop differed from the next by up to a quarter, so the share is rough. The counts are steadier.

| Build | Share served, % | Bytes read for each served | Failed reads |
|---|---|---|---|
| d058243f | 41, 63, 74, 90, 120, 53, 69, 66 | 3.1 to 4.1 | 1,851 to 14,294 |
| Rounds of 64 | 103 | 2.2; leaders still changed | 0 |
| Rounds of 16 | 100 | 1.8 | 0 |
| With refusals after 1 s (not kept) | 84, 96 | 1.7 | 2,225, 1,773 |
| With refusals from 4,096 waiting reads (not kept: their retries come at once) | 110, 75, 84, 88 | 1.8 | 563 to 1,429 |
| **Kept** | 109, 82 | 1.8, 1.9 | 0, 0 |

With 8,192 connections for each gateway, d058243f served 34%, and the two variants that were not kept 71, 89 and 79%. The gateways' limit does not start there, because most slides are served promptly.
**So 95% is not shown**, least of all for that load. One storm of gets on two cores (L8) ended after 5 s with either build.

**Cost.** While puts saturate the processors, a cold read waits for one more pass: its median was 314 and 347 ms against 232 and 282. The simulation has no run queue, and does not run the pacer.

## Not changed

- **The reset after 700 ms of silence** stays for a node that is really paused: it is how a failover ends within 1.5 s. Pongs from a timer were rejected on paper, because they would keep callers at a node that serves nothing.
- **Chunk reads that have started** are not canceled when the gateway times out. Other reads and the retry join them, and a disk queues at most a second of work for a flow.
