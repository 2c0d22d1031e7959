# Independent check

Commit `c2d1e64` was checked from outside, without reading its source, by a separate Python program
that uses only S3, the command line and `/proc`. It found no wrong answer and no lost write. The
[deviations](#deviations) concern amplification, counters and status.

The clusters shared 8 cores of a busy machine and held at most about 200 MB of tiles. Each figure is from one run.

## Promises and results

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

## Fault runs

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

## Deviations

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

## Follow-up

For deviation 1, a seal that has no spare node now probes a node that has just failed before it writes any
chunk. In the simulation, with 1 of 5 nodes killed, that took the wasted writes from 1.57 MB to at most one stripe of
0.33 MB. The runs above were not repeated. Deviations 2 and 5 to 7 are now in the docs; 3 and 4 remain.
