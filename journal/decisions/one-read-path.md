# One read path

## Problem

A get had two implementations at nearly every layer, because each optimization was added beside the path that it bypassed:

| Layer | Blocking | Not blocking |
|---|---|---|
| Gateway | fasthttp's handler | A second parser inside `net.Conn.Read`, for some GETs |
| Client | `readSingle`, `readShard` | `StartGet`, `readScattered` |
| Router and transport | `Call` | `StartCall`, with its own loopback |
| Leader | `read` | `readInline`, which repeated the checks and gave up at any miss |
| Stripe store | `ReadTiles` | `ReadCached`, which repeated the cache lookup |

On the peak mix nearly every get misses the cache of index entries, so it paid for both: the inline attempt, and then a worker that started again and
slept until its confirmation. A miss of the tile cache took another goroutine, and a timer, to notice the end of the term.

## Design

One rule at each layer: the steps run in the goroutine that has the request, and get one of their own at the first step that must wait.

- **Leader** (`shard/read.go`). A read is six steps with one state. A step that would block returns before it has any effect, and a worker resumes at that
  step. The confirmation is always a listener. It starts when the request is admitted, and whichever part ends last sends the response. The end of a term fails
  the waiting reads from a list.
- **Stripe store.** `ReadCached` and `ReadMisses` are the two halves of one read.
- **Transport and router.** `Call` is a started call and a channel. A method has one handler. `router.Read` has a task only while it waits for a backoff or a window.
- **Client.** Every get is a `shardRead`. A blocking call starts all of them, and verifies their responses in its own goroutine. Listings use the same loop.
- **Gateway** (`s3/get.go`). fasthttp parses every request. The handler of a GetObject or HeadObject starts the read and returns, the connection drops
  fasthttp's empty response, and the goroutine that receives the tile sends the real one. The next request of the connection waits for that.

The other choice was to keep only the blocking half. That is less code in the gateway, but in the one undisturbed pair on a shared machine it served 114,000 GETs a
second at 126 us of node CPU, against 132,000 at 114 us. The inline read had gained about 10% too ([cached-reads.md](cached-reads.md)). The target has no such slack.

It did not shorten the code: 1,288 lines replaced 1,273. The leader grew by 162 and the router by 83, and the gateway, the client and the transport shrank.

## The peak mix

A quiet 32-core machine, alternately. `bench peak --s3 --scanners 200 --peak-multiple 2 --duration 8s` on 12 throttled, RAM-backed nodes with
`--cache-size 16MiB` and 2 GiB. Two thirds of its operations are gets, and the puts did not change.

| | Node CPU for each operation, us | Viewport p50, ms | Viewport p99, ms |
|---|---|---|---|
| Before | 749, 717, 711 | 14.0, 14.1, 15.6 | 57, 79, 381 |
| One path | 699, 701, 701 | 13.7, 13.7, 14.5 | 91, 105, 49 |
| With read-ahead of entries, and the classes of [late tiles](read-isolation.md#late-early-and-crossed-tiles) | 671, 702, 684 | 13.3, 13.7, 14.0 | 60, 53, 268 |

By the medians a get costs 24 us less with one path, and 50 us less with both. The p99 followed that of the puts, and does not resolve anything.

**Read-ahead of entries.** If a single read misses the entry cache within 12 tiles of its shard's last miss, it loads the up to ten keys that differ in their last digit.
A scan by rows then looks up one tile in ten. A viewport gains less, because its requests arrive together. Index reads fell from 3.9% to 3.0% of the profile.

What is left of a get is flat: its eight messages, of which four are the confirmation, and their wakeups.

## Cached GETs

The driver of [cached-reads.md](cached-reads.md) puts for 3 or 4 s, and at once reads those tiles for 4 s. The series ran on different quiet machines, and the second had much CPU steal.

| Series | Version | Thousand GETs a second | Node CPU, us |
|---|---|---|---|
| 1 | Version 1 | 156, 161, 160 | 105, 106, 104 |
| | Two paths | 129, 135, 117 | 134, 130, 143 |
| | One path | 127, 128, 121 | 139, 139, 142 |
| 2 | Version 1 | 124, 123, 135 | 134, 133, 131 |
| | One path, with the audit log and checkpoints | 92, 99, 85 | 197, 193, 216 |
| | And a seal fills the tile cache | 80, 107, 110 | 192, 167, 172 |
| 3 | Version 1 | 145, 138, 120 | 115, 121, 139 |
| | With all changes below | 123, 111, 113 | 146, 161, 161 |

One path costs a cached GET about 5 us: fasthttp's loop, its dropped response, and a receive that finds nothing. That receive could be skipped only by staying
inside one `RawConn.Read`, which is what had needed the second parser.

We had taken the gap to version 1 for the read path's. A large part of it was the first read of each tile: a second pass over the same tiles cost 120 to 125 us instead of 136 to 143.
The seal's copy into the tile cache had been [removed](shard-ownership.md#mechanisms-that-were-measured-for-removal) after a run that read every tile once before it measured.
It is back, and the PUT rate does not resolve its cost: 43.6, 48.7 and 47.1 thousand a second, against 43.0, 48.3 and 47.8.

A trace of the [thread rule](cached-reads.md#threads) showed that each checkpoint's write of 50 to 90 KB gave a reading node all its threads for 0.4 s, so its limit rose from 400 KiB/s to 1 MiB/s.
Three items of 1 to 1.5% of the profile each were not measured alone: the last request date is remembered, a read deadline is set only before a read, and shapes are recorded only for a minute after a miss.

The target of 10% is still missed. In simultaneous profiles before those last changes, a GET cost 183 us against 154. Of the difference, 12 us were in the gateway's connection
goroutine, 6 in the leader's read, 5 in the response (1.8 for the audit log) and 2.5 in the scheduler. No single function had more than 4.

## Profile against version 1

Both versions ran at once on a busy machine. Kernel time and context switches for each GET were equal, which rules out the thread counts. The gap is user time:
68 us against 53. In the profiles, these items are new or larger:

| Item | us for each GET | Decision |
|---|---|---|
| Recording shapes | 1.4 | Fixed. A cached tile that spans two chunks counted as a miss, so recording never stopped. Afterwards only the one node that read its disks recorded. |
| Socket deadlines | 0.9 | 0.2 are left. An unset write deadline is not cleared, and the idle timeout moves once a second. |
| fasthttp's loop, body reader and dropped response | 2.4 | The price of one parser |
| The receive that finds nothing | 1.2 | Skipping it could lose the readiness event of a pipelined request. |
| Audit record | 1.5 | A guarantee |
| Misses of the entry cache, mostly on the busiest leader | 0.9 to 2.2 | Version 1 has far fewer with a table of the same size. The cause is not known; splits are a guess. |
| Checksum of a cached entry | 0.6 | A guarantee |

We had suspected the gateway's copies, the histograms, the expiry check and the pause detector. None of them stood out.

Two series on quiet machines, alternately: 3 s of PUTs, then 4 s of GETs with 512 connections, on 12 RAM-backed nodes. No GET failed.

| Series | Version | Thousand GETs a second | Node CPU, us |
|---|---|---|---|
| 4 | Version 1 | 146, 147, 156 | 111, 113, 107 |
| | Before both changes | 129, 134, 141 | 137, 131, 127 |
| | The same with profile-guided optimization | 133, 140, 141 | 132, 124, 126 |
| 5 | Version 1 | 156, 145, 146, 154, 155 | 107, 113, 113, 109, 110 |
| | Before both changes | 125, 132, 131, 140, 131 | 135, 131, 139, 128, 137 |
| | With both | 124, 132, 141, 138, 140 | 138, 129, 125, 129, 127 |

The median is 10.6% below version 1, so the target is still missed. The rates do not resolve the two changes, which should give about 1.5%: the unchanged code was
8% below version 1 in series 4 and 15% in series 5. Most of the step from the 18% of series 3 is therefore a difference between machines and runs.
Profile-guided optimization was not kept: it always ran second, saved 2% of the user time, and lengthens every first build.

A later profile (12 nodes on 6 cores, staged tiles, 48 us for each GET) found nothing to remove: system calls take 36%, of which the sends between nodes are 14 and the response 9.5, and no function of ours has over 1% of its own.
The target of six times the peer needs 45% more. Only leases, which [are not safe](async-get.md#not-built), come near half of that. Nothing was changed.
