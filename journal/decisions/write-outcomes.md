# The outcome of an interrupted write, and deleting a bucket

## Unknown outcomes

A 10-minute fault run had three writes with "the leader has no record of the interrupted attempt",
with at most two nodes down. The request history was only in memory, so a replica that had restarted
or installed a snapshot had none. Reading the code gave three more causes:

- The range check came before deduplication, so a retry after a split got `StatusWrongShard`.
- Any other refusal (full, overloaded) left an interrupted attempt undecided: it could still arrive.
- A leader that resumes after a long pause gives out a fence that is older than any history.

| Option | Why not |
|---|---|
| Rebuild the history from the retained log | A checkpoint releases the journal's log at once, and a snapshot has none. |
| Ask the other replicas | After a rolling restart none has it, and a failover would wait for a round of calls. |
| One index record for each request | A tombstone each, and five more random index writes for every put. |
| Copy the history into a split's child | Not needed: the sender keeps asking the parent, which keeps its own. |

Chosen (`internal/shard/result_log.go`, `attempts.go`):

- Each call to `Apply` adds one record to the index batch, with about 12 bytes for each request. The
  keys are reused after two generations of 30 s, so a memtable flushes only the last minute. Restart
  and snapshots then need no code. Followers no longer keep a map; a leader reads the records when
  it first sees a fence of an earlier term.
- Every refusal first looks for another attempt, and then bars the request's fence. So any answer of
  a leader decides the outcome, and the sender needs no extra call.
- The last position of each of 64 recent terms is kept. No write follows a fence from that position on.

Cost, commit ca3cf01 against its parent, alternately: 12 nodes on 8 shared cores, SSDs in RAM,
`cluster up --journal-size 256MiB`, `bench put --peak-multiple 1 --duration 32s`. The small journal
flushes the index more often than keys are reused, so this is the worst case.

| For each written byte | Before | After |
|---|---|---|
| Index | 0.061, 0.053, 0.046 | 0.060, 0.076, 0.066 |
| All SSD bytes | 3.565, 3.491, 3.501 | 3.514, 3.525, 3.491 |
| Node CPU seconds in the run | 110, 127, 115 | 108, 131, 109 |

`test/faults --duration 4m --faults rolling_restart,kill_two,pause_two,kill_and_pause` at 74da77f had
60 restarts, 17 double faults and 837,000 operations. No request to a live node failed; the unknown
outcomes were those of callers that gave up, or whose own gateway was down.

Still unknown: a write whose caller gives up, one whose shard has no leader until the timeout, and one
that is retried over 30 s after its fence, which needs a timeout above the default or a very large upload.

### A superseded write

So that many writers of one key finish quickly, a rejected write may count as applied just before a
concurrent one. The first version required only that the other write was *accepted* after the
rejected call began. Seed 52 showed a put whose caller had given up, accepted between two attempts of
a later delete: the delete was acknowledged, and the put stayed. Now the other write's *fence* must be
from after the rejected write's first refusal, which proves that its caller was still waiting.

## Deleting a bucket

Leaders did not look at buckets. A client with a map up to 30 s old got acknowledgements for a deleted
bucket, and the tiles appeared when it was created again.

| Option | Why not |
|---|---|
| Leaders check their own map | A put still races with the check for tiles, and a leader that is cut off from the control group has an old map. |
| Wait until all maps have expired | It depends on clocks, and writes must continue while the control group is down. |
| A generation in the routing key | It changes the stored format, and the racing put is still acknowledged and lost. |
| A "closed" record in the catalog | The record of a slide that spans two shards is never removed, so the catalog cannot prove that a bucket is empty. |

Chosen (`internal/shard/bucket_fence.go`): close, fence every shard, list, delete. A shard commits only a
map version, not a record for each bucket. A split's child needs nothing, because it accepts puts only with
a map in which it is published. A put costs one map lookup and one binary search more, which was not
measured. `DeleteBucket` costs one commit in every shard.

On 12 node processes with 96 shards at add1ec6, 300 races of one put with `DeleteBucket` ended 280 times with
`ErrBucketNotEmpty` and 20 times with `ErrNoSuchBucket`, and never with two successes. A deletion took 52 ms.

A leader whose map is older than that version refuses puts to all buckets until it has [fetched the map](../bugs/cluster/leader-with-stale-map.md).
