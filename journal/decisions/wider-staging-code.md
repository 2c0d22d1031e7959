# Payloads staged apart, in a wider code

**Problem.** All devices take 3.58 bytes for each byte at the peak share, and the target W5 is 3.3. Design 8 would code a node's payloads over eight or nine journals, while five voters log only references.

## Where the journal's bytes go

A temporary test decoded every frame after 50 s of S3 puts on throttled RAM-backed nodes. These are counts from one run each, so the machine's load matters little.

| Bytes for each byte put | Peak share, 8 nodes | 5% of it, 12 nodes | 6+2 at the peak share, *computed* |
|---|---|---|---|
| Fragments and copies | 1.68 | 2.00 | 1.34 |
| Log records of the puts, 166 B on each voter | 0.13 | 0.10 | 0.15, with 32 B on each further holder |
| Other log records, mostly relocations | 0.02 | 0.04 | 0.02 |
| Frame headers and payload descriptors | 0.02 | 0.03 | 0.03 |
| Padding | 0.11 | 0.83 | 0.11, at the same rate of frames |
| Stamps | 0.03 | 0.05 | 0.03 |
| Frames without a payload | Under 0.01 | 0.15 | Under 0.01 |
| Sum, without the manifest | 2.00 | 3.20 | 1.68 |

At 5%, half of the frames without a payload are publications of the change feed, and the rest slide records, relocations, checkpoints and commit indexes.
A longer delay for the standbys' records, which we had suspected, would save under 0.01.

## Options

| Code | W5, *computed* | Cost |
|---|---|---|
| 3+2 (built) | 3.58, measured | 8 messages between nodes for each put |
| 6+2, all eight must sync | 3.26 | 14 messages. Replication's messages take about a fifth of the peak mix's CPU, so C1 would rise by about a seventh. A put waits for the slowest of eight. |
| 6+3, eight of nine | 3.44 | 16 messages. No put waits for the slowest holder. |

**Not built.** Only 6+2 reaches the target, by 1%, and it worsens two targets that are missed by more, C1 and L5. It would extend an SSD's life by 16% at the peak share, and not at all at low rates,
where each fragment pays for a whole block. It needs new stored forms (entries that name their holders, and records on nodes without a replica), new evidence in elections, and changes to the redundancy check, purges, drains and `check-stop`.

Part of the 3.58 is the scale of the test. About 0.05 is the slot log's block for each chunk of 128 KiB, which the default of 2 MiB divides by 16.

## The index

Its first flush writes 110 B for each put and replica. By the records' sizes before compression, 43% is the tile's entry, 23% the write history, 11% the result log, 11% the change feed's outbox, and 9% payload records and their tombstones.
All but the first are short-lived, and reach a table only because a flush falls into their life. A larger `memtable_size` lowers their share.
