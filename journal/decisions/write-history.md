# A stored write history

## The problem

Five known bugs had one cause: the history that stops late writes was in memory, summarized by slide, and dated by
private clocks.

| Bug | How it showed |
|---|---|
| K1 | An SDK's retry restored a deleted tile. The history checker's SDK workload had 27 violations in 20 s. |
| N1 | 38% of a queued JavaScript upload failed, because its own puts filled the slide's summary. |
| K4 | Copies got 412 or were applied again: forgotten first copies, tar uploads, bucket changes, repeated keys. |
| K3 | A prefix delete guessed the end of a lost slice from timestamps. |
| K11 | The detection of a fast or stopped clock failed open. |

## Options

The review proposed: the gateway picks a fence from before the deadline, and the leader refuses a key whose stored position
is later. About 1,200 lines were to go. That was rejected by reading tests that must stay, and not built:

- A gateway often has no fence from before the request (`TestLatePutOfANewKeySucceedsAtARestartedLeader` dials a new one), and
  at 600 nodes that is the usual case. So some replica must convert a time to a position.
- `TestGatewayUploadsSurviveOverlaps` requires an upload to follow one that *commits* after its deadline, if that one
  *started* before it. The log has no position between the two. So each change also stores the age of its call.
- A signer with a slow clock must overwrite its own key, so each change stores its signature's age.

| Question | Rejected | Chosen |
|---|---|---|
| Where a key's position is | In its index entry: 4 bytes for each of 40 billion, for ever, and no help at level 2. A record for each key's hash: random writes to the LSM. | Packed, appended records for 20 minutes. After that, the entry's own `ModifiedAt` and a small table from time to position bound it. The time is only a label, so a wrong clock cannot hide a change. |
| Who dates a position | The third-earliest receipt of five replicas. Standbys get entries once in a tick, so after a failover this would refuse ordinary overwrites. A clock in the log: a fast leader still needs peers. | Any one replica, as far as two peers confirm its clock. |
| A forgotten invocation ID | 500 if the key has changed in the last 15 minutes. On a busy shard every retry of a hot key would fail. | 32-bit fingerprints for an hour. With a million of them, one in 4,000 retries that had no effect gets 500. |
| The end of a slice | In the clear in the result log, where a key would outlast its purge | Encrypted with the request ID, of which that log has only a hash |
| A retry at level 2, after a restart | 500. Every retry of a rolling upgrade would fail. | A new call, as before |

## Result

The cases of K1 and N1 pass: 14,000 of 14,000 tiles are stored, with no error response. `TestGatewayPutsSurviveTwoFailures`
passed 150 seeds without a refusal, although `retried_writes.go` and the adoption of peers' bounds are gone.

**The code grew.** Key pins, the per-key peer queries, both gain detectors and the slice guesses went, but storage, inheritance,
first results for every kind of write and about 300 lines for level 2 came. Product code has about 1,450 more lines.
`running_writes.go` and `leader_watch.go` stay, because fault tests require the successes that they give.

`bench put --s3 --duration 25s --concurrency 128 --tile-size 512`, five RAM-backed nodes, alternately, at a load average of
55 on 32 cores. The generator sends no invocation ID, which would add 12 bytes to each copy of a write.

| Version | Node CPU for each put (µs) | Index bytes written | Journal bytes written |
|---|---|---|---|
| Before | 350, 356, 326 | 454, 422, 497 | 2,270, 2,353, 2,283 |
| After (4d659370) | 373, 342, 345 | 840, 746, 720 | 2,432, 2,375, 2,391 |

That is 400 more SSD bytes for each put, or 0.07 of W5 with 6 KB tiles. One run of each with `--mode upload` showed no
difference. Longer runs compact more. Not tried: isolating the history's span in the LSM, and serving the result log from
the history, which would remove one record for each apply.

## Wrong guesses

- Any log entry renewed the receipt time of its position. Checkpoints share the position of the last write, so that write
  seemed minutes younger, and long puts were refused.
- A prefix delete could be logged between the last copy of the history and the handoff. The child then let an abandoned put
  through. Found by reading after the merge; no random seed showed it (`TestAbandonedPutDoesNotUndoPrefixDeleteDuringHandoff`).
- A child of a level 3 split took an inherited history for complete, although it began at a level 2 split 100 ms earlier.
  Random seed 54 found that.
- A restarted catalog leader confirmed another replica's age by its own clock, which had no sample that old.
- A stop and a gain of one clock cancelled between two samples, and a deleted tile returned (the tester's probe, 1 of 100
  seeds). A gain in the adjacent intervals now voids the sample before the change.
- A superseded write leaves no invocation ID. The retry of a put is then simply applied, but that of a completion got 404.
  An SDK's completion is no longer superseded.
- At level 2, a parent's restarted replica took its range from the current map, so it seemed to have applied the handoff,
  and answered from an empty history (seed 33 of that probe).
- At level 2, a lost slice first gave an unknown outcome after any failover. That could fail a request in a rolling upgrade.

## Not covered

- One machine whose clock stops and starts to run fast between the same two samples. [Closed later](clock-confirmation.md) with a sample after each write.
- A Go client with a fast clock overstated the age of its own call. [Since fixed](clock-confirmation.md).
- An idle shard trims its history only with its next write.
