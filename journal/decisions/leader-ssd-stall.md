# The leader's SSD is one of five

**Problem.** With 40 ms stalls of one SSD, a put's p99 was 8 ms if it was a follower's, and 39 ms if it was the leader's. Hedges covered only followers,
and Raft hands out only entries that the local log has made stable.

## The design

- A serving leader reports its new entries as stable at once, since its log in memory has them. Its own *acknowledgement* still waits for the journal, so the commit rule is unchanged:
  a payload commits only when enough voters have synced it, which may now be the followers alone.
- So the put is still applied before it is acknowledged. Conditions, reads and listings need no new rule.
- The index may then be ahead of the journal after a crash. A start already handles that, as after a snapshot.
- When a hedge timer finds the leader's own sync late, all leaders of the node stop counting on its journal until that record is durable. New payloads use 2+2 on four followers.
- Applied entries no longer bound the journal's queue, so a leader refuses proposals above 128 MiB of it, as a follower drops them.

| Option | Why not |
|---|---|
| Acknowledge an unconditional put before its apply, and make reads wait | It needs a proof that the apply cannot refuse the put, and a wait in every read and listing. |
| Queue committed entries for the apply beside Raft | The log truncation and Raft's applied index would have two sources. |
| Do the same on followers | Nothing waits for their applies. |

**Measured** in the simulation (`TestStalledSSDOfTheLeaderCostsOneHedge`): with 80 ms for each operation of the leader's SSD, the first put takes under 10 ms, and 30 sequential ones under 50 ms.
The planted bug is `leader-counts-unsynced-entry`. **Not covered:** an index lookup that misses the caches still reads the stalled SSD.
