# Large objects

## Problem

Everything above 4 MiB was refused: source slides, Zarr shards, and every write of pyarrow, which sends even
2,000 bytes as a multipart upload. Large objects must keep the promises of tiles, at 1.4x or less.

## Options

Only the third was built. The others were rejected on paper.

| Layout | Commit and freeing | Why not |
|---|---|---|
| Manifests that list segments, as new shard state | One log entry | Compaction, repair, splits, loans and purge would each need a second kind of reference. |
| Pieces as hidden tiles that sort beside their manifest | One log entry, if no split separates them | All large objects of a directory go through one leader, and load splits count requests, not bytes. Every scan and prefix delete must skip pieces, and a lifecycle rule would expire pieces, which are older than their object. |
| Pieces as tiles of an internal bucket | Two shards | Chosen. No new log operation, and no change to listings, seals, compaction or splits. |

## The race between a commit and a collector

The record of an upload and its key are in different shards. A collector that sees no record and no manifest may free
the pieces while a delayed commit is in flight. A timeout would make that depend on clocks, and a state
"completing" in the record only moves the race to its own expiry.

Fences already solve this for abandoned writes. The commit reads the record after each new fence, and the collector
sends a delete whose condition fails before it reads the key. That write has two mutations, because the leader
answers a failing write of one key from its index if the fence is stale, and it would then fence nothing.
Without either half, `TestAbortDuringCompletionLeavesAWholeObjectOrNone` fails. Twelve seeds of random faults
found neither bug, which is why that test steps the abort through the commit.

## Details that mattered

- Records, part records and part tables are empty tiles with their data in attributes, so `live_bytes` is exactly the content.
- Each attempt of a part has its own keys. A retry, or a part that is sent again during a completion, can thus change no object.
- `SetAttributes` keeps the manifest in the shard. In the client it would be a compare-and-swap on the MD5, and two uploads
  of the same content have the same MD5: it could restore the manifest of freed pieces.
- Freeing uses a prefix delete with a time in the far future. One without a time fences the whole locality, and the other parts in flight would seal again.
- At first every multipart upload of up to 4 MiB was copied into a tile. Its part was sealed directly by then, so objects of 1 to 4 MiB
  wrote 2.55 to 2.63x to the capacity disks of 12 nodes, and `status` hid that, because it counted both copies as logical bytes.
  Now only a single piece is copied, and it is staged. `logical_bytes_written` still counts that one twice.
- A multipart upload that fits a piece becomes a tile, with a manifest only for its ETag. A plain tile would suit the client of version 1 better,
  but S3 clients may compare the ETag with that of their parts.
- Random faults found a leak. A clock jump while too few nodes answered dated an upload's record 400 days ahead, so it did not expire.
  A sweep now renews such a record. Closing it would let a wrong clock destroy acknowledged parts.
- A copy rewrites the pieces. Sharing them needs reference counts across shards, and a purge of one key would not erase them.
- The AWS CLI reads the source's tags before a multipart copy, so GetObjectTagging returns an empty set.
- Pieces have 256 KiB, because a piece is read whole for its checksum, and a chunk of a Zarr shard has about 100 KB.

## Measurements

Bytes written to all devices, in the simulation with 24 nodes and 2 MiB chunks (`TestLargeObjectsAreSealedDirectly`; its index is in memory):

| Part size | 5 MiB | 8 MiB | 20 MB |
|---|---|---|---|
| Bytes for each byte | 1.246 | 1.228 | 1.216 |

Twelve real nodes (8+2) wrote 1.27 bytes to all devices for each of 9.7 GB, of which 0.03 went to the SSDs.

The comparison with SeaweedFS is in docs/performance.md. An earlier series, in which two of three rounds were complete, had gets of only 175 to 729 MB/s
in its last round, at a load of 78. Reads miss its rate. A profile of three reads of 1 GiB has 68% of all node CPU time
in system calls and 6% in CRC32C: a byte is read from the disk and crosses three sockets (chunk to leader, leader to gateway, gateway to client),
against two there. Gateways that fetch chunks themselves would remove one. That was not tried for large objects.

One PUT of 5 GiB took 10.8 s, and its read was exact while two nodes were killed. The gateway's resident memory peaked at 512 MiB, of which about 250 MiB is any node's.

## Threads for large reads

A node that only reads [gives up threads](cached-reads.md#threads), which suits small requests. Four repeated reads of 256 MiB with curl took 0.32 to 0.39 s with that rule, and 0.19 to 0.30 s
without, on a shared machine. A node that receives over 100 MiB/s in large responses therefore keeps its threads.

That does not close the gap. `large-objects.sh` reads each object once on a new cluster, where the nodes touch 2 GB of new memory for each GB, for the chunk reads' buffers and the leader's cache.
Gets in MB/s on a quiet machine, whose first round had much CPU steal:

| | One request | Parts of 50 MiB | Parts of 8 MiB |
|---|---|---|---|
| Without the change | 2,190, 2,250, 2,026 | 2,532, 2,281, 2,274 | 2,652, 2,446, 2,148 |
| With it | 2,254, 2,347, 1,845 | 2,329, 2,402, 2,076 | 2,654, 2,713, 1,990 |
| SeaweedFS | 761, 2,442, 2,503 | 700, 3,583, 3,712 | 684, 1,579, 3,925 |

Not tried: reused buffers for chunk reads, and pieces that bypass the leader's cache.
