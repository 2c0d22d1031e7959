# Clock samples on replication messages

**Problem.** Each event that a late write may be compared with needs [samples of peers' clocks](clock-confirmation.md) from after it. Under load that was 750 calls a second from each node:
5 of a put's 13.6 messages at the peak share, and half of its context switches.

## The design

- A batch to a peer ends with a query if an event has happened since the last one, at most every 2 ms. The peer reads its clock when the query arrives, and returns the reading with its next batch. Neither causes a batch.
- The query has the sender's boot ID, because a reading may reach a later boot, whose monotonic clock has another origin. A reading is dropped if the peer's address has changed since the query.
- Events are *frequent* after a burst of 32 beyond 250 a second. They then get no calls, unless fewer than three peers have a later sample after 12 ms. Rare events are called for at once, as before.

A missing sample only makes a change seem later, which refuses a late write, so this affects no promise. Under load that error is about 8 ms and at most 24 ms, where it was 4 ms.

| Option | Why not |
|---|---|
| Only a longer interval between calls | Reasoned: 16 ms keeps a quarter of the cost, and is less precise than carried samples at high rates. |
| Carry the samples of rare events too | A follower answers only its leader, and a gateway may send no batch for 100 ms. |

[Aligned rounds](aligned-rounds.md#measured) has the figures: with them, a put's messages fell from 10.6 to 5.6, and its context switches from 44 to 24.
The planted bug is `clock-reading-from-before-query`.
