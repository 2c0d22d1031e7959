# A paced ring

**Problem.** On 600 machines a packet costs about 150 µs, and a node sent 1,780 a second at 5% of the peak and 4,190 at half. The ring may have 250 and 800.

**Method.** `TestRingTrafficIsBoundedAtAnyLoad` sends the peak mix through ten simulated nodes with a round trip of 3 ms. Figures are a node's messages a second, without TCP's acknowledgements.
The changes ran together. Each row is mostly changed by one of them, but the others ride on the longer rounds.

| Before, and after | 5% | Half | Peak | Three times |
|---|---|---|---|---|
| Clock calls and responses | 676, 19 | 16, 0 | 0, 0 | 1, 0 |
| Appends and responses | 129, 125 | 974, 452 | 2,073, 501 | 2,653, 543 |
| Confirmations and responses | 72, 76 | 616, 154 | 918, 136 | 1,252, 150 |
| Heartbeats alone | 82, 12 | 80, 0 | 80, 0 | 80, 0 |
| All | 959, 232 | 1,686, 607 | 3,071, 636 | 3,987, 692 |
| Put p50; p99, ms | 12; 19, 13; 20 | 10; 16, 16; 24 | 10; 14, 16; 24 | 10; 16, 16; 24 |
| Head p50; p99, ms | 7; 9, 6; 9 | 7; 9, 14; 22 | 7; 9, 13; 22 | 8; 9, 14; 22 |

So it **costs** a busy node's puts and cached reads 6 ms at the median. On 50 machines at the peak the ring sent 545 batches a second, and 200 at 5%.
On 270 machines at half the peak it sent 565.
With the transport's changes of the same time, all packets on the 50 fell from 6,230 to 4,160, and from 1,435 to 547.

## Decisions

[Staging](../../docs/internals/staging.md#distant-peers) has the rules.

- **A round costs eight batches whatever it holds.** In a ring of over eight nodes, a node's followers are not its leaders, so the two roles share nothing. Only fewer rounds help.
- **The network decides, by the least round trip.** A mean would also rise on a busy fast network. The clock queries measure it without a message of their own.
  The threshold was 2 ms at first; the machines then showed a median of 2.1.
- **Closed-loop clients alone are never limited.** The first version limited every round of a paced node. By calculation that halves four connections at a round trip of 1 ms.
  Writes are now limited only beside open-loop writes, and reads only while the node takes writes.
- **A clock sample needs a prompt query, not a prompt answer.** The peer reads its clock when the query arrives. So a node counts the peers that it has *asked* since an event,
  and calls only the missing ones. Readings may return after a later call's, so samples are inserted in order. A second reading, at the batch's departure, keeps `getMaxLoss` tight.
- **A wait at a gateway calls no peers while carried samples arrive.** Each put older than 20 ms could call all eight and wait up to 250 ms for the slowest, which is more work under overload.
- **Retries of confirmations share batches.** With round trips of 300 ms, each round in flight retried on its own timer: 1,325 messages a second, and 704 now.

A change now seems up to 40 ms later than it is, against 24 under load before and about 0 at low rates. That can only refuse a late write, whose deadline is 100 ms after its arrival.

| Not built | Why |
|---|---|
| The answer to a confirmation waits for the acknowledgement of the same round | It saves a fifth of the batches, and makes every read wait for two followers' SSDs. |
| Placing a leader in the middle of its voters, so that responses share the next round's appends | It halves the peers, but a commit waits a whole period for that, and every shard would move. |
| Rounds of 24 or 32 ms (`rounds.LongPeriod`) | Measured at half the peak: 428 or 316 messages a second, for a put p50 of 19 or 24 ms and a head p50 of 16 or 22. That saves under 0.05 cores. |
| Pacing on a saturated fast network | Not measurable on the shared machine. |

Four closed-loop connections on loopback, beside dd6750b1 on a busy machine, made 1,039, 1,486 and 1,431 puts a second against 1,050, 1,426 and 1,498,
and 3,481, 3,584 and 3,907 gets against 3,572, 3,704 and 3,879. That binary also had the other changes of the time.
With 512 connections and two threads for each node, the pacing commit alone made 13,344, 12,501 and 10,483 puts against its parent's 12,566, 12,318 and 10,380,
and 17,529, 15,621 and 15,114 gets against 18,170, 15,552 and 15,235.

Two seeds in seven of the random simulation have the 3 ms round trip. The new planted bug is `unordered-clock-samples`.

## The second sync in new journal files (W5)

It is not removed. A frame in a file's first use needs either stamps that were written before it, or a witness that is written after it.

| Option, by calculation | Why not |
|---|---|
| Prewrite spare files | It writes each journal byte twice: 1.96 more for each logical byte, against the manifest's 0.82. |
| Write the witness with the frame, under one sync | The same bytes, and a torn write then looks like damage. |
| Truncate the log at 64 MiB, so that files are recycled sooner | Six times as many index flushes for ever, to save about 150 MB once. |

The cost is one block for each frame, so longer rounds divide it: a paced node at the peak has about 63 rounds a second to sync.
