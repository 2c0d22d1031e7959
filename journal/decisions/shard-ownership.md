# One owner for each piece of shard state

## Problem

`shard.leader` had about 160 methods and embedded the state machine, so any job could assign to replicated state. One mutex guarded that
state and six jobs. The jobs excluded each other by reading each other's counters.

## Decision

The packages `state`, `tileindex`, `sequencer`, `leadership`, `catalog` and `jobs` each own their state (docs/architecture.md has the table).
The largest type has 35 methods, and a test holds all to 40.

| Question | Options | Choice |
|---|---|---|
| How do jobs read segments? | A getter for each field; copies | Copies. A job that assigns to one changes nothing. Layouts and reference lists are shared, and replaced rather than modified. |
| One lock or two? | The state's mutex for jobs too; a runner's mutex alone; the runner's mutex plus the state's read lock | The last. `findOrphans` and a split's pins need both in one critical section, and planning no longer blocks reads. |
| Does a job return its tasks, or start them? | A `Plan` that returns a list; calls of `runner.start` | It starts them. A compaction's choice depends on the segments that the previous one has locked, so a list would need its own copy of the locks. |
| How does the state machine tell the leader? | A callback interface; a returned value | `Apply` returns `Applied`. The state package then needs neither the replica nor the leader. |
| A violated invariant | An error; a panic | A panic with the values. An error from `Apply` takes the SSD out of service, and a deterministic bug would do that on all five replicas. |
| Five uses of `Fence` | Five types; four | Four. A command's position is the fence at its proposal, and is compared with fences. |

## Check

The trace hashes of seeds 1 to 60 of the random fault test are the same before and after the move.

The first attempt differed in 8 of 60. The flag "a segment has lost its last tile" had survived from a follower's applies until its first apply as leader, and
the returned value did not. With the flag kept, all 60 matched. It was removed afterwards, since a new leader looks for dead segments at once anyway.

## What it did not achieve

The move did not shorten the code: imports, constructors and the comments of exported names cost more than the removed bookkeeping.
A purge still waits twice for earlier tasks, because a seal's plan starts further tasks.

## Mechanisms that were measured for removal

Twelve RAM-backed, unthrottled nodes on a quiet 32-core machine, one binary with a switch for each mechanism, three alternating rounds. GET is
`bench get --s3 --size 1GiB --preload-mode batch --concurrency 512 --duration 3s`, and PUT is `bench put --s3 --concurrency 512 --duration 3s`.
CPU is that of all nodes in `bench peak --s3 --scanners 200 --peak-multiple 3 --duration 5s`. That load saturated the cluster (put p99 0.6 to 0.9 s in every
variant), so it shows only a large change of cost. The first run of the first row was disturbed by the host.

| Without | GET, thousands/s | PUT, thousands/s | CPU, s | Decision |
|---|---|---|---|---|
| Nothing | 122, 143, 147 | 34, 50, 52 | 91, 90, 91 | |
| The adaptive thread count | 117, 115, 117 | 45, 53, 55 | 88, 90, 93 | Kept: GET loses 18%, although the peak mix gains nothing |
| The lazy socket deadline | 151, 144, 140 | 50, 51, 52 | 88, 93, 93 | Removed |
| The seal's copy into the tile cache | 139, 144, 145 | 54, 53, 54 | 90, 93, 92 | Removed. New chunks still stay in the page cache. |
| The entry cache's second set | 143, 133, 152 | 51, 53, 55 | 89, 94, 93 | Removed |

The gateway's limit of puts in flight acts only after 2 s of overload, which these runs do not reach. It stays on the evidence of overload.md.

Commit 1756584 removed the three.
