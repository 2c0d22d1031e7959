# Retention and its lock

## Problem

A stolen credential, or one lifecycle rule, could erase a bucket in seconds. A lock on each object costs too much for 6 KB tiles, so the rule must come from the time that a tile already has.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| How a setting reaches the shards | Inside `LegalHolds`, under its version: the fence, the successor's minimum map, the sequencer's comparison and the wait for a checkpoint exist and are tested. | A second gate would repeat all four. |
| Who decides | The apply, from a cutoff that the leader logs with each mutation (7 B). | A lookup by the leader needs no format, but costs every put a read, and rests on the fence. A cutoff for each operation saves 7 B a tile in batches, but five callers of `CheckCondition` have only the mutation. |
| Imported times | Ignored while the bucket has a retention. | A second time in the entry: blocks of a slide index have bounds of one time only, so every expiry would read listing tables. The slide's last change: the shared record of small slides never gets old. |
| First write of Zarr's metadata | A hidden metadata field, added only by an overwrite in the grace time. | Keeping `ModifiedAt` gives `If-Modified-Since` and sync tools a wrong answer. A new attribute tag makes Go clients of version 2.1 fail the read; they show the field as metadata instead. |
| A user's prefix delete | Denied at the first slice with a young tile. | Skipping young tiles would report success. |
| The outcome on the wire | That of a legal hold, with another message. | Version 2.1's client takes a new outcome for an unknown one. |
| DeleteBucket under a lock | Always refused. | If only an empty one could go, an attacker could replace a new backup bucket by one without a policy. |
| A purge and a locked audit log | The names stay, and the receipt says so. | Redaction would let an administrator remove the record of who read what. |

A lost tile is the one exception: under a hold the operator releases it, but a lock would keep it unreadable for years. The leader verifies the MD5 of such a put. For a large object it cannot, and trusts the sender.

## Result

`TestRetentionHoldsUnderRandomFaults` passed seeds 1 to 120, and catches three planted bugs within its default seeds. A tester, a model, found no bypass among nine write paths and five kinds of object.

Node CPU in µs for each put, on five RAM-backed nodes of a machine at a load of over 200, in three alternate runs of `bench put`:

| Mode | Without a retention | With one |
|---|---|---|
| S3, 2,000 a second | 737, 737, 572 | 735, 765, 668 |
| Batches, 15,000 a second | 121, 106, 108 | 118, 123, 115 |
| Direct seal, 30,000 a second | 39, 38, 37 | 53, 45, 42 |
| The same on a new cluster each time | 40, 31, 32 | 39, 28, 29 |

I took the third row for the lookups of `dropFailedPuts`, and skipped those by the key filter. That gained nothing (30, 31, 30), and was removed: in those runs the index flushes had fallen into the second bucket's turn.

## Open

- `DeletePrefix` at the boundary of the retention is partial. The command checks first, by its own machine's clock.
- A large put of another size is refused before its first piece. One of the same size, and a multipart upload, are refused only at the commit: they may be a repetition, which must succeed.

## The grace time after clocks are set back

The run of the planted bugs happened to try seed 1000 on the unpatched code, which failed. Nearly all nodes had stopped, so the verified time had lost 7 s. All clocks then stepped back by 55 minutes,
so the verified time became the time of the check, and the grace time of a `zarr.json` was open again. The independent check had seen the same after a cold start, and we had only documented it.
The distance of the two times now shortens the grace time, so both must be within it. Refusing every grace while they differ was rejected: one correction of the clocks by seconds would stop Zarr writers until `time confirm`.
Whoever can stop all nodes and set most clocks to the time of the first write still reopens it, since no node then has evidence of a later time.

That run took its seeds in the order of Go's scheduler, so CI tried other seeds each time. They now start in ascending order.
