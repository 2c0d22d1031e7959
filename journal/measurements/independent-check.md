# Independent check

Six checkers were written outside the repository, each by a model that had not written the product and without the
code of `internal/testing/faulttest`. Each listed the promises afresh. The sixth ran on `d7868e3`: 11 million key operations and 123 faults,
with no wrong answer and no lost write. The target of no error from a live gateway is still missed.

## The sixth round

Up to five RAM-backed clusters ran together on a shared machine, whose load was about 30 to 50. They had `--volatile-writes --shards 4 --chunk-size 128KiB
--cache-size 16MiB --repair-delay 8s --reclaim-time 30s`, and all but those for purges, imports and single requests had a `split_tile_count` of 4,000 or 6,000.

About 70 callers used three Go clients, and S3 without retries. They sent plain, conditional, create-only and abandoned writes, writes whose last byte came 50 to 250 ms late,
batches, tar uploads and reads, prefix deletes, listings with and without a delimiter, runs of adjacent reads, ranges, conditional GETs and large objects. One caller set and released legal holds
under contended keys. Another process injected a fault 0.5 to 2.5 s after `health` was `ok`. The checker sweeps each key's history as in the [third round](#method), with the hold as part of the key's state.
The first two runs ended with a power loss of all nodes, two of them wiped, and all three with a listing and a read of every key but the large objects.

| | 7 nodes, grown to 12 | 5 nodes | 7 nodes, with purges |
|---|---|---|---|
| Load | 400 s | 400 s | 170 s |
| Calls; key operations | 1,688,350; 4,611,359 | 1,493,885; 4,433,486 | 703,563; 2,008,325 |
| Writes of a key: acknowledged; refused; failed condition | 1,224,898; 4,580; 70,999 | 1,209,504; 6,180; 68,670 | 542,243; 1,348; 31,172 |
| The same: denied by a hold; unknown outcome | 44,890; 86,948 | 37,942; 82,372 | 17,970; 32,791 |
| SIGKILL of one, two, all | 5, 11, 6 | 4, 8, 4 | 0, 2, 1 |
| SIGSTOP of one, two, all | 5, 11, 5 | 4, 9, 4 | 0, 1, 0 |
| Two nodes wiped, with an empty SSD, with an old SSD; SIGKILL of all with two wiped | 5, 5, 6; 6 | 4, 4, 4; 5 | 0, 2, 2; 0 |
| Shards at the end | 89 | 88 | 4 |
| Violated keys; undecided keys; failed final reads | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Probed acts: in the audit log; in a gap of their node; missing | 18,066; 4,755; 0 | 16,498; 3,473; 0 | |
| Longest stall with at most two nodes down | 1.36 s | 1.28 s | |
| Errors from a live gateway then, without the late bodies; from the Go client | **22**; 0 | **26**; 0 | |
| Planted wrong answers, all rejected | 150,989 | 152,484 | 64,176 |

| Promise | Result |
|---|---|
| Durability, linearizability, deletes, exact bytes, refusals, unknown outcomes, conditions, listings, prefix deletes | Held |
| A legal hold stops every overwrite and delete | Held through 1,558 sets and releases under faults. A lifecycle rule expired only the tiles beside a hold. Without faults, copies, completions, changes of attributes, purges and writes to an object's pieces were denied too. |
| A create-only credential changes no existing key | Held under faults for puts and `Upload`, and without for copies and multipart uploads |
| An expired credential is refused, on open connections too | Held within 0.5 s, in 52,000 requests around the expiry; also for a token and a presigned URL |
| Bucket usage is exact | Equal to the listing after every run, import and recovery |
| A rebalance continues after any restart | Held, with SIGKILL of all nodes and then of two just after its start |
| A purge erases keys, metadata and contents, and no live tile | Held in 8 purges, each with a fault. The scan reads every file, and decodes index tables and checkpoints. It found the markers in raw bytes and in checkpoints before each purge, and none afterwards. |
| An import resumes, and `--delete` makes the copy equal | Held for 120,108 and 165,070 objects, with SIGKILL of the importer, of two nodes of either cluster, and of the whole destination |
| `recover` after the loss of every SSD, idle, with two machines missing and an interrupted first attempt | The runbook sufficed. 151,775 tiles returned, and the 407 listed ones had exactly the staged bytes. A hold and a revocation survived. |
| The same under load, twice, and once for three SSDs | Each of 117,099 keys had a state from the earliest printed time or later, which was at most 6.8 s before the loss. Each unreadable tile was listed, and was staged or had a later change. |

### Each check can fail

The planted answers were wrong bytes, a lost write, a stale read, a refused write that took effect, a late abandoned put, a delete under a hold and a create-only overwrite, each appended
to a copy of a real history. Without its gap records, the audit log fails for every lost act. Of three [planted bugs](../../test/mutations), `no-fence` violated 66 keys in 45 s.
`stale-prefetch` and `skipped-journal-sync` stopped the nodes by the product's own checks, so they prove nothing about this checker.

### Findings

Runs from `9dd9c37` to `886d9f1` had 21 million more key operations, with no violated key and three undecided ones.

1. **Fixed in `db4c156`: an audit gap was one instant after the lost records,** so a query of their time was empty and showed no gap. That hid 1,979 of 7,344 probed acts in one run.
2. **Fixed in `886d9f1`: the loss of every SSD left no gap** for the records that nodes had not stored.
3. **Not seen since `fa205ff`: `health` stayed `unavailable` after a recovery under load, while `unreadable` listed nothing,** in two of two runs. In the one that was traced, one chunk of a freed stripe had survived.
   Its tiles were readable, and compaction could not read the segment's directory. Six later recoveries of every SSD under load returned to `ok`.
4. **Open: 43 tar uploads and 5 single writes of contended keys got the error of a [delayed write](../../docs/guarantees.md#availability).** Earlier runs had it without a fault too. For 26 of the uploads it was a 500,
   since part of the archive was stored, although the message starts with "request refused". Another 129 writes with a late body got the 503.
5. Two earlier runs each had a stall above 1.5 s with one node paused: 1.7 and 1.59 s. They were not traced.

Not checked: partitions, proxies, clocks, flipped bits, old, full, hung or throttled capacity disks, TLS, upgrades, drains, leveling, multipart uploads and copies under faults, imports from other stores,
audit summaries and retention, the Python package, amplification, the reclaim bound, and changes to existing fault tests. The check did not find the late-write bug that `478334d` fixed; the late bodies were added after that fix.
For the Go client's acts, a gap of any node counts. A purge during the return of an old SSD was repeated before its scan.

## The fifth round

It ran on `09e64ee`: 12 million key operations and 168 faults and upgrade steps, with no wrong answer and no lost write.

Two RAM-backed clusters ran together for 12 minutes on 8 cores of a shared machine, whose load was 24 to 50. They had `--volatile-writes --shards 4
--chunk-size 128KiB --cache-size 16MiB --repair-delay 8s --reclaim-time 30s`, a 4 MiB memtable and `split_tile_count = 6000`.
The one of 12 nodes started on `ae6918f` and was upgraded under load, with two nodes killed and one rolled back halfway, and then finalized.

Two Go clients and S3 callers without retries sent plain, conditional and abandoned writes, batches, prefix deletes, listings, tar uploads, tar reads, large puts and multipart uploads.
One caller on each gateway read 8 hot keys. New keys were written once and read back after the faults, and 40 more callers wrote them during each power loss with a wipe.
Each run ended with such a power loss, and a read and listing of every key. The checker sweeps each key's history as in the [third round](#method).

| | 12 nodes | 7 nodes |
|---|---|---|
| Calls; key operations | 1,910,268; 6,013,458 | 1,623,116; 6,119,459 |
| Writes of a key: acknowledged, refused, failed condition, unknown outcome | 803,646; 29,966; 7,578; 8,788 | 843,859; 40,179; 9,292; 9,246 |
| SIGKILL of one, two, all | 5, 11, 5 | 5, 10, 5 |
| SIGSTOP of one, two, all | 5, 5, 5 | 5, 5, 5 |
| Two nodes wiped | 10 | 10 |
| SIGKILL of all with two wiped; write calls that failed or stalled in it | 21; 739 | 21; 786 |
| Bits flipped in the files of two nodes, running or stopped: faults; bits | 10; 3,354 | 10; 3,354 |
| Restarts for the upgrade and the rollback, and the finalization; requests that failed at other gateways | 15; 0 | |
| Shards at the end | 24 | 26 |
| Violated keys; undecided keys; failed final reads | 0; 0; 0 | 0; 0; 0 |
| Longest stall with at most two nodes down | 1.05 s | 1.16 s |
| Errors from an undamaged gateway with at most two nodes down; from the Go client | **24**; 0 | **25**; 0 |
| Longest wait for `health` `ok`; without flipped bits | 25 s; 8.6 s | 34 s; 15 s |
| Planted wrong answers, all rejected | 8,939 | 9,320 |

These promises held:

- An acknowledged write survives the loss of two machines, also of their coded staging fragments in a power loss of all.
- Each key is linearizable through every gateway, in listings and in tar reads, and a deleted tile never returns.
- A read returns the exact bytes of one write or an error, also with flipped bits, and a multipart object appears whole or not at all.
- A refused write and a failed condition have no effect, and a write with an unknown outcome never replaces a later one.
- Listings are ordered and complete, a tar read has the requested order, and a prefix delete removes its tiles and no other.
- An empty or corrupt node catches up with no operator step.

The planted answers were wrong bytes, a lost write, a stale read, a refused write that took effect, and a late abandoned put, each in a copy of a real history.
Twelve scripts that reproduce faults of `ae6918f`, such as a hung disk, changed addresses and a revocation before a crash, each passed once on the same binary.

The 49 errors gave no wrong answer:

- **37 of 1,124 tar uploads got the 503 of a [delayed write](../../docs/guarantees.md#availability),** also without a fault. Each overlapped another write of one of its keys, and that
  refuses the whole archive. Trial runs on a busier machine had 27 of 367, and some during the upgrade.
- **Six single puts of keys that had never been written got the same 503,** after 0.7 s, in one failover of two nodes that restarted at once. A leader that had only just
  become a replica would explain it, but it was not traced.
- Six tar reads of large objects ended short, each during an overwrite or a delete of a member, as documented.

Another 68 requests failed at the gateways of nodes with flipped bits, which restart to set a corrupt index aside. A trial run at a load of 76 had one stall of 1.76 s.
The first trial reported refused tar uploads that took effect. That was the recorder's bug: it took the previous release's `100 Continue` for the final status.

Not checked: partitions, proxies, clocks, old, full or throttled disks, TLS, credentials, ranges, copies, purges, forced recovery, lifecycle rules, drains, `live_bytes`, amplification,
the reclaim bound, and changes to existing fault tests. Nodes with flipped bits were wiped before any other failed. The fourth round's stale read appeared once in 40 million key operations, so this round could miss one as rare.

## The fourth round

It found a stale read, and after its fix ran on `8460fde`: 54 million key operations and 175 faults, with no violation.

Go and S3 callers ran while nodes were killed, paused, deposed, wiped, rolled back, repaired, purged and overloaded. Clusters were RAM-backed, with
`--volatile-writes --shards 4 --chunk-size 128KiB --cache-size 16MiB`, a 4 MiB memtable and `split_tile_count = 3000`. Each ran for 14 minutes on 10 cores.

| Promise | 12 nodes | 7 nodes |
|---|---|---|
| Key operations; faults | 26,160,486; 101 | 27,747,607; 74 |
| Durability, linearizability, deletes, exact bytes, refusals, unknown outcomes, conditions, batch order, listings, prefix deletes | Held | Held |
| Results in a `Buffer` stay intact, also after a cancelled batch | Held | Held |
| Purge scans; keys kept as shard boundaries | 12; 0 | 10; 0 |
| Longest recovery | 6.1 s | 9.1 s |
| `live_bytes`, the reclaim bound, documented errors | Held | Held |
| Capacity bytes for each sealed byte, in the worst of five turnovers without faults | 1.94 | 1.80 |
| The same under faults and abandoned uploads; for each logical byte | 1.98; 1.00 | **2.17**; 1.35 |
| Errors with at most two nodes down | 0 | 0 |
| Stalls above 1.5 s, of about 3 million calls; the longest, a tar upload | **3**; 2.64 s | **3**; 2.01 s |

Not checked: partitions, corruption, full or throttled disks, TLS, credentials, ranges, copies, lifecycle rules, drains and upgrades.

Each run plants about 900 wrong answers of nine kinds, and rejects all. Five of the [planted bugs](../../test/mutations) were built and caught.

- **Fixed in `d8f8558`:** [a stale read](../decisions/pebble.md#a-flush-before-the-publication), seen once in 40 million key operations. Three earlier rounds had missed it, so a clean run proves little about so rare a fault.
- **Fixed in `772962e`:** a prefix delete of contended keys timed out.
- **Open:** with three clusters on 8 cores, uploads stalled for up to 8.5 s, and a sealed byte cost up to 2.39. Neither was traced.

A second reader checked the changed tests. One had lost its check of a retained request body, which `8460fde` restored. The simulation's
[event coverage](../decisions/simulation.md#event-coverage-of-the-default-run) now allows 300 seeds instead of 48; that was accepted, because no seed or event is dropped.

## The third round

It ran on `7353989`: 40 million key operations and 287 faults, with no wrong answer. The stale read above was already possible then.

| Promise | Result on `7353989` |
|---|---|
| An acknowledged write survives two machines failing, also during a seal, compaction or split | Held. Each run ends with SIGKILL of all, two nodes wiped, and a listing and read of every key. |
| Each key is linearizable; a deleted tile never returns; no "not found" for a tile that exists | Held, also for racing first puts and for cached GETs on 48 connections |
| A read returns the exact bytes, size and metadata of one write | Held, also for ranges, conditional GETs, pipelined and slow readers, `StartGet` and `WithBuffer` |
| A refused write or failed condition has no effect; conditional writes are atomic; a batch keeps one key's order | Held, with 277,000 refused writes and 172,000 failed conditions |
| A write with an unknown outcome never replaces a later one | Held, with 275,000 of them |
| A listing is ordered and complete; a prefix delete removes all earlier tiles under the prefix and no other | Held |
| An empty or old disk catches up with no operator step | Held; `health` was `ok` within 9.2 s, and within 11 s after a cold start |
| Disks are added, drained, removed and replaced while the node serves | Held, also with a crash during the drain, and with two nodes killed after the removal |
| What `check-stop` allows keeps every tile readable and writable | Held for 5 triples and 5 racks of four on 28 nodes. On 7 and 12 nodes it refused every triple, and every pair while a node was down. |
| With three or more nodes down, requests fail clearly, and everything returns with the nodes | Held |
| Overload gives a clear refusal | Held: every error during a burst was `ErrOverloaded` or 503, none an unknown outcome |
| A purge erases contents and keys, and no live tile | Held in 13 scans. One kept a key that is a shard boundary: finding 2. |
| `live_bytes` and `tile_count` are exact | Equal to the final read in every run |
| Capacity bytes stay within 2.0x | 1.54 to 1.88 for each sealed byte, by the nodes' counters, without repair |
| Wholly dead segments are reclaimed at once | `dead_bytes` was 0 within 2.2 s of deleting everything |
| With two nodes down, no error from a live gateway and no stall above 1.5 s | **Missed:** one error (finding 3), and stalls of 1.52 s (tar upload) and 1.69 s (`GetBatch`). An earlier run of 28 nodes had one of 2.4 s. |

Not checked in this round: partitions, packet loss, clocks, flipped bits, full disks, raw devices, throttled disks, TLS,
credentials, tokens, bucket deletion, lifecycle rules, listings with a delimiter, node drains, upgrades, the time bound for
partly dead segments, amplification by the kernel's count, restart time at scale, and the performance targets.

### Method

One process runs about 90 callers, and never forks. They use three Go clients, and S3 on bare keep-alive sockets.

| Workload | Calls |
|---|---|
| 12 hot keys, replaced every 1.5 s, and 600 warm ones | Puts and deletes, plain and conditional; GET, HEAD, ranges and listings; pipelines of up to 21 requests; an open-loop writer |
| Abandoned writes | A timeout of 0.05 to 50 ms, a close by FIN or RST, and often at once another write of the key |
| New keys | 3 to 5 racing first writes, by `Put`, `PutBatch`, `Upload`, `DeleteBatch` and S3 |
| Four shared sets of 600 to 12,000 keys | Overwrites by `PutBatch`, `Upload` and tar; deletes of up to 2,000 keys by `DeleteBatch` and `DeleteObjects`; readers that pause in a pipeline of 200 GETs |
| Slides and flat directories | Uploaded, thinned out by 30 to 70%, and expired by `DeletePrefix` |
| Overload | 1,200 more callers for 3 s, also with two nodes killed |

The checker sweeps each key's history with the set of all reachable states. A page of a listing is a read of every key in
its range, and a prefix delete is a delete of each. A refused write is left out, so any effect is a violation. A write with
an unknown outcome may apply once, but not after a write that began once its caller had given up. No key was left undecided.

Another process injects the faults, each once `health` is `ok`. Two nodes are killed, paused, terminated, crashed in a loop, kept down
past the repair delay, or return with an empty or old SSD, capacity disks or both. Other faults change disks by `node reload`, stop what
`check-stop` allows, kill or pause three to five nodes, or kill all. The purge scan searches every file of every node, and decodes the index tables.

Clusters have `--volatile-writes --shards 6 --cache-size 16MiB --repair-delay 8s --reclaim-time 30s`, a 4 MiB memtable and
`split_tile_count = 5000`. The three ran together for 12 minutes on 12 cores of a shared machine, with about 300 MB live in each.

| Nodes | Files | Faults | Calls | Key operations | Shards at the end | Violations | Errors | Longest stall |
|---|---|---|---|---|---|---|---|---|
| 12, 128 KiB chunks | Disk | 100 | 2,593,255 | 18,712,452 | 105 | 0 | 1 | 1.52 s |
| 28 in 7 racks, 128 KiB chunks | RAM | 100 | 1,651,517 | 11,606,605 | 108 | 0 | 0 | 1.37 s |
| 7, 512 KiB chunks | RAM | 87 | 1,259,976 | 9,217,927 | 90 | 0 | 0 | 1.69 s |

Errors and stalls leave out short timeouts, failed gateways, overload, and outages of more nodes than the cluster survives. A request took up to 6.2 s
under overload, and up to 8.0 s in those outages.

The same three runs on `97342a2` had 41 million key operations, 297 faults, no violation, 6 errors and a longest stall of 1.41 s. Shorter runs from `0ac9728` on had about 50 million more key operations and no wrong answer;
one had nodes built with `-race`, which reported nothing. Those with more load on the same cores also had a few `ErrOverloaded` refusals outside the bursts.

### Each check can fail

- One wrong answer of seven kinds was planted in each of 24,885 copies of real histories, such as a stale read, a refused write
  that took effect, or a late abandoned put. The checker rejected all.
- Runs that falsify a body, a range, metadata, a GET's condition, a listing's order, the live bytes or the answer of `check-stop`, or that skip the purge or the last delete, reported each.
- Five [planted bugs](../../test/mutations) were built into the product, and each was found in one run with 15 to 20 s of faults: `stale-insert`,
  `stale-prefetch`, `unconditional-relocation`, `no-fence` and `skipped-journal-sync`.

### Findings

1. **Fixed in `b79b21b`: a purge could keep a deleted key in a segment's record,** which holds the first and last key. A removal of the
   record that had failed with "replication queue is full" counted as done. At least 5 of 98 purges under load showed it, and none of 67
   after the fix. No content was kept. The first sighting was in one file, and suggested a table that Pebble had not removed. No later one
   supported that guess. Compression can hide a key from a byte search, so the scan now decodes the tables.
2. **Mostly fixed in `75d4d1a`, by shortest separators: a split inside a directory makes one tile's whole key a shard boundary,** and a purge does not erase it. The docs had
   admitted only the directory's name. The scan now counts such keys apart.
3. **Fixed in `29bd324`: an S3 put can get 503 `SlowDown`, "too many attempts were refused",** after 0.1 to 0.8 s. These are all 7 errors of the two commits, among about 600,000 single
   S3 writes, most of them to contended keys. Six were in the steps around a purge, and one was with no fault. They have no effect.
   [Reservations did not hold](../decisions/abandoned-writes.md#reservations-that-did-not-hold).
4. **A purge is slow on starved cores:** up to 35 s in the runs above, and 144 s once with `-race`.
5. **Not found by this check:** until `166430d`, a purge could leave the payload of a truncated log entry in an idle shard. The check's
   markers are never written during a change of leader.

### Changed fault tests

Each change to an existing test from `42e0ff8` to `7353989` was read.

- **Weaker, and restored in `710ec25`:** `TestLossOfARackIsSurvived` stopped its load before the failover; `TestSeedReplaysExactly` replayed only block devices;
  the cases of a repeated and an unknown ID in `check-stop` were gone; `TestDisksAreChangedUnderLoad` no longer changed a disk by a restart.
- **Different, as strict:** the simulation drains and reopens disks by a reload instead of a restart, and reads single keys by `StartGet`. Its new faults and racks change what each seed does.
- **Stricter:** the simulation's last put may be refused only with an error that names the cause, and failovers now time bucket operations too.
- One assertion went with its feature: the warning about raw block devices.

## Earlier rounds

The second checker (Go, Porcupine) found no violation in 18 million key operations and 105 faults on `877b10d`, nor in 35 million and 184 on `94d2acd`.
The first (Python, S3 only) found none in 434,000 requests on `c2d1e64`. They covered these, which were not repeated:

| Promise | Result then |
|---|---|
| Flipped bits, TLS, listings with a delimiter, lifecycle rules, `DeleteBucket` racing with puts, the size limits | Held |
| A full cluster refuses writes, serves reads and deletes, and resumes | Held; refusals ended within 7 s of the start of expiry |
| Capacity bytes stay within 2.0x | 1.59 over the fill and 6 turnovers of random overwrites, and 1.78 in the worst, by the kernel's count on 12 nodes |
| Dead space is reclaimed within the bound (T = 40 s) | None was left 30 s after a delete of 90% |
| The command line contract; the byte counters against `/proc` | Held; 702.7 MB counted against 703.4 MB |

What they found still matters in three places:

- **A caller that forks can have an abandoned put replace a later one.** Until its `exec`, the child keeps the closed socket open. A fork loop gave 275
  violated keys in 30 s, against none in 133,000 abandoned puts without. It is now a stated assumption.
- **Five nodes cost 2.2x to 2.6x while nodes failed every few seconds,** against 1.56x without faults, because seals could not finish. A seal without a spare node now
  probes a node that has just failed. In the simulation that took the waste from 1.57 MB to one stripe of 0.33 MB. The runs were not repeated.
- **`health` was `unavailable` in the first status** after two of five nodes started with empty capacity disks, and `degraded` or `ok` in the next.
