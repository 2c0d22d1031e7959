# Independent check

## Second round

A separate Go program checked the promises of the requirements and the user docs. It was written
without reading the implementation or its checker, and uses only the public Go client, S3, the command
line, the nodes' files and `/proc`. It found no wrong answer, lost write or crash in 18 million key
operations and 105 faults on `877b10d`, nor in 35 million and 184 on `94d2acd`, which differs in the
pacing of repair. The runs took 7 minutes on `877b10d`, short of the planned 15, and 15 on `94d2acd`.

### Promises and results

| Promise | Result on `877b10d` |
|---|---|
| An acknowledged write survives two machines failing, also during a seal, compaction or split | Held. Each run ends with SIGKILL of all, two nodes wiped, and a listing and read of every key. |
| Each key is linearizable; a deleted tile never returns; no "not found" for a tile that exists | Held |
| A read returns the exact bytes, size and metadata of one write | Held, also with `WithBuffer`, and with `Tile.Data` zeroed after each successful put |
| A refused write or failed condition has no effect; conditional writes are atomic; a batch keeps one key's order | Held |
| A write with an unknown outcome never replaces a later one | Held; see finding 3 |
| A listing is ordered and complete, with or without a delimiter | Held |
| A prefix delete removes all earlier tiles under the prefix and no other; a lifecycle rule expires tiles, and not early | Held |
| `DeleteBucket` never succeeds over an acknowledged put | Held |
| A purge erases contents, keys and directory names, and no live tile | Held in 6 scans of all files, each after two nodes were killed around the purge. The same scan found the markers before it. |
| An empty, old or corrupt disk catches up with no operator step | Held; see finding 2 |
| With three or more nodes down, everything returns with them | Held |
| A full cluster refuses writes, serves reads and deletes, and resumes | Held; refusals ended within 7 s of the start of expiry |
| Capacity bytes stay within 2.0x | 1.59 over the fill and 6 turnovers of random overwrites, and 1.78 in the worst, by the kernel's count on 12 nodes |
| Dead space is reclaimed within the bound (T = 40 s) | None was left 30 s after a delete of 90%. With split shards it fell from 282 to 31 MB in 20 s. Deleting everything emptied the capacity files. |
| `live_bytes` and `tile_count` are exact | Equal to the final read in every run |
| Tiles of 0 B to the limit and keys of 1,024 bytes; one more byte is refused | Held |
| With two nodes down, no error from a live gateway and no stall above 1.5 s | Missed: finding 1, and the table below |

Not checked: partitions, packet loss, clocks, credentials, tokens, drains, throttled disks, restart
time at scale, and the performance targets.

### Method

About 35 callers use three Go clients, the AWS SDK without retries, and bare sockets that close, by FIN
or RST, after 0.05 to 20 ms. They share sets of 4 to 4,000 keys, upload, thin out, expire and purge slides,
and delete and re-create buckets. The flat workload writes batches of random keys, and split 4 shards into 59.

Porcupine checks each key's history. A page of a listing is a read of every key in its range. A write
with an unknown outcome may apply at any time, but not after a write that began once its caller had
given up. The model is lenient in one respect: an unknown delete may explain several absences. After each
run, thousands of copies of real histories get one wrong answer of seven kinds, such as a stale read, a
lost write or a late abandoned put. The checker rejected all of them.

Faults hit two nodes: SIGKILL, SIGSTOP, one of each, SIGTERM, crash loops, wiped or old SSDs and capacity
disks, flipped bits, and outages past the repair delay. Others kill or pause three or four nodes, or kill all. Clusters
have `--volatile-writes --cache-size 16MiB --repair-delay 8s` and 128 KiB chunks. Their files are in RAM, except the
capacity disks of the overwrite run. Up to three clusters at a time shared 16 cores of a busy machine.

Errors and stalls count only while at most two nodes are down, and leave out short timeouts, failed gateways,
refusals of a full cluster, and the duration of purges (up to 36 s).

| Commit | Workload | Faults | Calls | Key operations | Violations | Errors | Longest stall |
|---|---|---|---|---|---|---|---|
| `877b10d` | Mixed, 12 nodes | 51 | 591,814 | 5,994,961 | 0 | 6 | 1.5 s, `DeleteBucket` |
| `877b10d` | Mixed, 22 nodes, TLS, 2 MiB chunks | 17 | 159,907 | 1,805,383 | 0 | 6 | 1.7 s, `DeleteBucket` |
| `877b10d` | Mixed, 5 nodes | 12 | 95,826 | 1,181,893 | 0 | 1 | 1.7 s, `Put` |
| `877b10d` | Flat keys, 10 nodes | 10 | 34,648 | 6,657,116 | 0 | 0 | 1.9 s, `Upload` |
| `877b10d` | Full disks, 8 nodes | 14 | 16,515 | 2,036,972 | 0 | 0 | 0.8 s, `DeleteBatch` |
| `877b10d` | Overwrites, 12 nodes | 1 | 2,018 | 339,481 | 0 | 0 | Under 0.5 s |
| `94d2acd` | Mixed, 12 nodes | 120 | 2,456,281 | 17,934,419 | 0 | 27 | 2.4 s, `DeleteBucket` |
| `94d2acd` | Mixed, 22 nodes, TLS, 2 MiB chunks | 20 | 309,935 | 2,726,885 | 0 | 4 | 1.5 s, `DeleteBucket` |
| `94d2acd` | Mixed, 5 nodes | 16 | 357,705 | 2,692,354 | 0 | 3 | 1.1 s, `DeleteBucket` |
| `94d2acd` | Flat keys, 10 nodes | 13 | 46,735 | 8,670,649 | 0 | 0 | 1.6 s, `Upload` |
| `94d2acd` | Full disks, 8 nodes | 14 | 25,166 | 2,878,529 | 0 | 0 | 2.2 s, `Upload` |
| `94d2acd` | Overwrites, 12 nodes | 1 | 2,162 | 345,156 | 0 | 0 | Under 0.5 s |

### Findings

1. **[Fixed later](abandoned-writes.md#a-wrong-attribution): an S3 put could get 503 `SlowDown`, "too many attempts were refused",** also with no node down. These are
   all the errors in the table. Nearly all are puts to a bucket that is being deleted and re-created,
   although the docs say that such puts wait; 4 of 53, counting those in larger outages, were to other buckets. They have no effect.
   The first guess, contention on one key, was wrong, and two fixes for it did not remove the error.
2. **Three recoveries were slower on `877b10d`:** 16.7 s after two nodes of a nearly full cluster lost their capacity
   disks, 7.2 s on five nodes, and 4.2 s after a cold start. On `94d2acd` none took more than 3.4 s. The cause was not
   established: the pacing of repair changed, and more clusters shared the cores.
3. **A caller that forks can have an abandoned put replace a later one.** Until its `exec`, the child keeps the
   closed socket open, so the gateway sees a caller that still waits. That is outside the documented
   assumption. It appeared once on `890635b`, while the checker itself was starting a node. A directed run gave 275
   violated keys in 30 s with a fork loop, and none in 133,000 abandoned puts without. The checker no longer forks under load.
4. **Fixed:** a data race between a graceful stop and an S3 connection, found with nodes built with
   `-race`; `Upload` failing for over 4 MiB under one repeated key; the docs naming 412 instead of 404 for
   `If-Match` on a missing tile.

### Changed fault tests

The changes since `c7c69b9` to existing tests in `faulttest`, `simtest` and `s3/cluster_test.go` were read afterwards.

- **Weaker, with cause:** the simulation's last put may be refused if fewer than five machines are usable and a journal
  is over half full. The promises allow that. It accepts any `ErrRefused`; requiring `ErrFull` would be stricter.
- **Weaker, with cause:** ranges of 48 to 299 seeds that do not start at 1 no longer assert event coverage. No
  correctness check changed, and the default range still asserts it.
- The full-cluster simulation is new. It now deletes until the live tiles fit in 80% of the disks, so it does not test
  recovery above that. The assertion against early unknown outcomes is new too, so its exception for timeouts weakens nothing.
- The others are as strict or stricter.

## First round

Commit `c2d1e64` was checked from outside, without reading its source, by a separate Python program
that uses only S3, the command line and `/proc`. It found no wrong answer and no lost write. The
[deviations](#deviations) concern amplification, counters and status.

The clusters shared 8 cores of a busy machine and held at most about 200 MB of tiles. Each figure is from one run.

### Promises and results

| Promise | Result |
|---|---|
| An acknowledged write survives two machines failing, also during a seal or compaction | Held |
| Later reads and listings see each acknowledged write or delete; a deleted tile never returns | Held |
| A read returns the exact bytes or an error, and no 404 for a tile that exists | Held |
| A write that timed out never replaces a later one | Held, with two callers at a 0.3 s timeout |
| Too few nodes or full disks give 503, without effect | Held: 12 puts with 9 of 12 nodes down (5 s each), and 24 on full disks |
| A full cluster serves reads and deletes, and then accepts writes again | Held |
| An empty or old disk catches up, and `ok` means full redundancy | Held, also when two more nodes were wiped at the first `ok`, 14 times in a row |
| Capacity amplification is at most 2.0x | 1.0x to 1.6x, but see deviation 1 |
| Dead space is reclaimed | A prefix delete of 72 MB freed 90 MB within 6 s. The bound for partly dead segments was not timed. |
| Restart time is bounded | 1.3 s with 32,000 tiles; growth with the tile count was not checked |
| With two machines down, a live gateway gives no error and no stall above 1.5 s | No 500 or 503; see deviation 3 |
| `live_bytes` is exact, and the byte counters are true and survive restarts | Equal to the listing in every run; 702.7 MB counted against 703.4 MB in `/proc/PID/io`; see deviations 2 and 5 |
| Tiles hold 0 B to 4 MiB (256 KiB with 128 KiB chunks), and keys 1,024 bytes | Held; one more byte gives 400 |
| Bad input gets a clear error | Held for 14 S3 requests and 15 command lines; see deviation 6 |
| `cluster up`, `start-node`, `down`, `status`, `node --config` and `bench` work with the documented flags | Held, including remembered flags, missing directories, loopback binding, any region name, the fields and mode of `cluster.json`, and only capacity files in `--capacity-dir` |

Not checked: partitions, corrupted bytes, the Go client, TLS, credentials, tokens, purge, lifecycle
rules, conditional writes under faults, the 500 reply (it never occurred), and the performance targets.

### Fault runs

Six callers put, deleted, read and listed six shared keys, and three wrote, thinned out and listed
slides, one of them by tar upload. The checker compared each key's replies with the real-time order of
its writes; it rejected records with an injected stale read or with the deletes removed. Faults hit two
nodes: SIGKILL, SIGSTOP, one of each, and a wipe or rollback of the SSD, the capacity disks or both.
Each run ended with a cold start with two nodes wiped, a full listing and a read of every live tile.
All used `--volatile-writes`, 6 to 12 shards, and chunks of 128 or 256 KiB.

| Nodes | Faults | Requests | Violations | Longest stall | Amplification |
|---|---|---|---|---|---|
| 12, `--capacity-size 512MiB` | 23 | 143,419 | 0 | 0.77 s | 1.23 |
| 24, `--throttle --capacity-size 128MiB` | 7, with two outages past the repair delay and one SIGKILL of all | 84,332 | 0 | 0.89 s | 1.02 |
| 5 | 18 | 107,273 | 0 | 1.58 s | 2.24 |
| 5 | 14, SIGKILL only | 48,060 | 0 | 0.48 s | 2.60 |
| 5 | None | 51,288 | 0 | 0.11 s | 1.56 |

Amplification is from the counters, without repair. Its denominator includes tiles that were never
sealed, and deviation 2 lowers it under faults. The full-disk run had 6 nodes, `--capacity-size 64MiB` and `--journal-size 128MiB`.

### Deviations

1. **Five nodes exceed 2.0x while nodes fail every few seconds.** See the table; `seal` was 2.3 and 2.9
   bytes for each sealed byte, against 1.68 without faults. Seals that cannot finish appear to be the cause:
   with 1 of 5 or 2 of 6 nodes killed, 17.8 MB of `seal` was written in the first 8 s and nothing was sealed.
   No more was written in the next 32 s.
2. **SIGKILL loses the last seconds of the byte counters.** After three uploads, each followed at once by
   SIGKILL of all nodes, `seal` was 114.1 MB and the files held 153.9 MB. The counter never fell; it omitted later
   writes instead. It was exact with 3 s or 12 s before the kill, and after `cluster down`.
3. **One tar upload took 1.58 s**, on 5 nodes with one killed and one paused.
4. **`health` was `unavailable` in the first status** after two of five nodes started with empty capacity
   disks, in 2 of 3 such starts. The next status was `degraded` or `ok`.
5. **`status --json` prints 0 for every counter while all nodes are down**, which a script could read as a
   reset. It also shows `ok` and no problem while full disks refuse writes.
6. **Out-of-range flags exit with 1, not the documented 80:** `--nodes 4`, `--chunk-size 1000`,
   `--capacity-size 1KiB` and `--base-port 65530`. Their messages are clear.
7. **A full cluster refused writes with only 1.7 MB staged.** The runbook says that staging fills first.

### Follow-up

For deviation 1, a seal that has no spare node now probes a node that has just failed before it writes any
chunk. In the simulation, with 1 of 5 nodes killed, that took the wasted writes from 1.57 MB to at most one stripe of
0.33 MB. The runs above were not repeated. Deviations 2 and 5 to 7 are now in the docs; 3 and 4 remain.
