# One budget for avoiding live nodes

**Problem.** Under overload every node seems slow, and each reaction added work. On 600 machines at the peak, 47% of the staged bytes were copies, and 209 leaders stepped down without a quorum.

## The budget

A node earns a quarter of its ordinary work, in bytes, plus 1 MiB a second, and saves up to 32 MiB. A request counts as 16 KiB.
Each kind of extra work leaves a reserve to the more valuable ones, or frequent decodes would starve the copy entry that a put waits for. Work that replaces a dead node is free.

| Staging | Costs |
|---|---|
| 2+2 without one follower | Nothing. It stores a fifth more, in fewer messages. |
| Copies, because two followers are behind now; a copy entry; a hedge | Credit, with the first claim. After 400 ms the last two need none, since a live follower's SSD may hang. |
| Copies, because two followers were slow lately | Credit, with the last claim |
| Copies, because three were | Not done: the cause is the leader or the load. |

A copy entry also marks its late follower for all groups of the leader, which each needed their own before.

## Measured

Ten simulated nodes with a round trip of 3 ms, at the peak share, one seed. Without stalls, journals write 2.17 bytes for each byte.

| All processes pause in turn | Share of copies | Copy entries for 10,300 puts | Journal bytes | Put p50; p99, ms |
|---|---|---|---|---|
| For up to 500 ms: before | 98% | 28 | 3.99 | 143; 721 |
| After | 5% | 443 | 3.28 | 138; 870 |
| For up to 100 ms: before | 17% | 183 | 2.66 | 76; 227 |
| After | 13% | 202 | 2.72 | 74; 229 |

The gain is smaller than the first column suggests, because copy entries take back part of it. Short stalls stay within the credit, and gain nothing.
The simulation has no processor limit, so it shows the bytes saved and not their effect on latency.

## Elections

[Staging](../../docs/internals/staging.md#elections) has the rules. Pausing processes caused almost no elections, because a node's own late ticks lengthen its timeout already.
Late *messages* with punctual ticks did, as a starved tunnel or socket reader causes.

| Change, by itself | Before | After |
|---|---|---|
| The timeout follows the third-longest recent silence. Every node's links stall for up to 800 ms: elections in the first and second 6 s | 91; 131 | 49; 1 |
| Put p99 there, s | 1.8; 2.4 | 2.6; 2.4 |
| Campaigns follow the mean round trip. Round trips of about 140 ms, two nodes stop: terms for 24 elections; mean time, s | 75; 1.68 | 24; 1.33 |
| A leader whose group has lost two voters outlasts a third one's stall of 1.5 s | Steps down | Keeps its term |

The first row also has the budget. One slow or flapping node does not move the third-longest silence, so it is replaced as fast as before. A timeout for each peer was rejected for that reason.
The margin ends at 1.2 s for L4: two nodes that stopped right after such stalls delayed a put by 0.92 s in one seed.

One node that pauses for up to 400 ms again and again causes no stepdown. The put p99 of all shards, its own included, was 36 ms until it handed over, and then 24 ms as without it.
