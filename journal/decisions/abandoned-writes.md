# Abandoned S3 writes

## The problem

An S3 caller times out, closes its socket, retries on another gateway and perhaps deletes the tile. The first
put must not take effect after that. The gateway read a fence and then checked that no FIN had arrived. On
separate machines the FIN was sometimes lost or late, and the first put won (fault-harness.md). We had first
written this off as an assumption, in the belief that a gateway cannot tell the two cases apart.

It can. A closed socket answers data with a reset, so a TCP acknowledgement proves that the socket was open
when the data arrived. A fence is safe if the gateway received it before it sent bytes that the caller has
acknowledged.

## Options

| Option | Verdict |
|---|---|
| Refuse a put after any stale fence | Turns contention into errors, and misses a request that was delayed on its way |
| Compare the ages of the request and of the conflicting write | Depends on clocks, and misses the same case |
| An interim response before every write | A round trip for each put, and minimal HTTP clients take it for the answer |
| Use the previous response as the acknowledged bytes | Chosen. The next request carries the acknowledgement, so it costs one `getsockopt` in place of the `poll`. |
| Send the start of the status line early | Chosen for when no cached fence is old enough: a new connection, a new shard, or a rejected fence |

The router keeps two earlier fences for each shard, half a second apart, because under load the latest one is
always newer than the previous response. A key that changed in the last second therefore costs one rejection
and one probe.

`HTTP/1.1 ` has nine bytes. A probe takes two, in separate segments: Linux delays the acknowledgement of one
small segment by 40 ms, but acknowledges two when the application reads them. A request for one tile has three such probes and
three of one byte, and is then refused. A tar upload or a `DeleteObjects` continues the stream as `100 Continue`; a batch first fetches
the fences of all its shards, so that one probe covers them.

At first every request could continue that way. A benchmark driver that reads exactly one response for each request
then fell one response behind, on 0.1% of puts to new slides and on 0.1 to 0.4% of puts to one hot key.

## Contention

Many writers of one key used to retry until each had won a round, which would now exhaust the probes. A refused write
is now answered where it has no effect: a put or delete as just before a concurrent overwrite, and a conditional write
as a read that finds its condition false.

The first version was wrong. It required only that the overwrite was accepted after the refused call began, so an
*abandoned* put could count as later than its own retry. The simulation and the harness both found it within minutes.
The overwrite's fence must be from after the other write's first refusal.

That left writes that lose to conditional writes or batches: with five writers on four keys, the simulation shows puts that use
up their probes. A write that is refused twice now reserves its key for 100 ms, in which others wait.

## A split's child

A shifted seed of the random faults let a delayed put undo a delete. A child learns its parent's changes from the records that it imports, and two kinds of delete left none: that of an absent key
during the copy, and any between the child's creation and the start of the copy. The split now copies every key that an entry names, and the child's log counts as complete only from the start of the copy.
`TestDelayedPutDoesNotUndoDeleteDuringSplit` still failed with only the first change. Counting from the handoff would have been simpler, but refuses the writes that the handoff itself holds.

## Result

The fault harness on five nodes, from another machine with 3% packet loss and 20% reordering:

| Version | Duration | Operations | Unknown outcomes | Violations |
|---|---|---|---|---|
| FIN check (c7c69b9) | 5 min | 783,000 | 2,831 | 9 |
| Acknowledgements, first conflict rule (b261479) | 5 min | 783,000 | 2,560 | 3, on contended keys |
| Acknowledgements, corrected rule (93aca3f) | 8 min | 1,632,000 | 5,374 | 0 |

## What the HTTP server had to change

It held back the end of a response while a pipelined request was buffered, and a probe would have landed inside
that response. Every response is now flushed.

## A wrong attribution

The last reports of 503 were first put down to prefix deletes, and the wait for reservations there was written for them. All 17 samples that were
then traced were puts to a bucket that was being deleted, whose refusals each cost a probe. Such a put now waits at the leader,
for 1.5 s in each attempt. The wait in prefix deletes is needed all the same: without it, `TestGatewayPutsSurviveRepeatedPrefixDeletes` fails at once.

## Probes during a failover

The rare 503 on a hot key appeared once the simulation's callers had a gateway's six probes: in 13 of 500 seeds with twelve writers on two keys and
two failing machines. A reservation took three probes, and each new leader started the count again. A failover has two new leaders, because the
first hands over. A write also dropped its confirmed fence whenever the cache had a newer one.

| Option | Why not |
|---|---|
| Continue with interim responses | Minimal clients take them for the answer. |
| Reserve at the first refusal, or for any fence of an earlier term | All writers of a hot key would queue for reservations, instead of being superseded together. |
| A flag in the request | It changes the format, and a repeated fence says the same. |

Chosen: a write keeps its fence until that is refused, and a leader counts the refusal of an earlier term's fence. After three probes, the gateway sends
each refused fence once more, which reserves the key without a probe. A new leader then costs one probe, and 750 of 750 seeds pass. The changes were measured only together.

## Reservations that did not hold

The [independent check](../measurements/independent-check.md) still had 7 such 503s in 600,000 writes, six of them around a purge. We logged each refusal
with its reason on five nodes, with 40 S3 callers and 8 or more Go callers on 12 keys. Contention, starved cores, prefix deletes and purges of 6 shards
gave no 503 in 101,000 writes, and at most four refusals of one write. With 60 shards, a 4 MiB memtable and splits, purges gave it at once. The same
run without purges had none, and no overload in its refusals.

During such a purge the index is overloaded for some 100 ms at a time. Replication then refuses a write that the proposer has accepted, and the leader accepts it again every 5 ms.
Each acceptance makes the key's fences stale. Nothing commits, so no other write is superseded. And a write looked for reservations only when it
arrived, so the holder lost every round. The same gap let a direct seal, a prefix delete, or a waiter that had just woken pass a holder.

`TestGatewayPutWinsAContendedKey` shows what the changes gain:

| Change | Without it |
|---|---|
| A write takes its sequence under the same mutex as its check for reservations | 503 during an overload of 900 ms, instead of 3 probes |
| A reservation lasts while its holder waits for admission | 5 probes instead of 3 |
| It doubles with further refusals, to 400 ms. It starts short because an abandoned holder blocks its key for that long. | 503 with a round trip of 250 ms |
| The connection counts the probes, because a split starts a new write | Not measured alone, and not seen on processes. The old code gives 503 after four probes at the parent. |

Alternating runs of 70 s, with the cluster, the load and 8 busy loops on two cores, and files in RAM:

| Version | S3 writes | 503s | Holders that lost their key | Most refusals of one write | p99 of S3 writes; of batches (s) |
|---|---|---|---|---|---|
| Before | 8,765, 11,108, 12,110 | 7, 5, 1 | 209, 103, 48 | 11 | 1.06, 1.10, 1.00; 2.1, 2.2, 2.4 |
| After | 10,429, 10,750, 11,163 | 0 | 0 | 4 | 1.15, 1.12, 0.99; 2.1, 2.5, 2.1 |

A prefix delete now takes its floor under that mutex too. In one run each, 33 holders lost to a floor before, and none after. The simulation cannot
show that race, because no task blocks inside it.

In those two runs, 25 of 39 and 24 of 42 prefix deletes of the hot keys timed out, because one changed key refuses a whole slice. A slice now reserves
its prefix. Reserving only its keys would not do, since the next scan finds new ones. `TestPrefixDeleteWinsContendedKeys` fails without it.

A review found that two slices with reserved, disjoint prefixes of one slide waited a second for each other, because each took its floor only once
the whole slide had no reservation. A floor stops only puts, so it now waits only for reserved keys.

# Behind a proxy

## The problem

An acknowledgement shows only that the next hop is alive. HAProxy in HTTP mode keeps its upstream connection after the caller has left,
every proxy does after a lost FIN, and asyncio ends a TLS session with `close_notify` and leaves TCP open. With a paused gateway, 15 of 40
to 20 of 20 abandoned writes undid a later one. The interim responses of long batches also broke nginx, HAProxy and Node's fetch.

No round trip reaches the caller through every proxy. What remains is time: a caller is waiting when it sends its request, and for a moment after.

## Options

| Option | Verdict |
|---|---|
| Refuse every write that has waited | Each failover would fail all its puts. |
| Compare `X-Amz-Date` with that of the key's last change, and nothing else | Blind within one second, and for presigned URLs. Used for waits before the gateway's machine. |
| The kernel's time of receipt (`TCP_INFO`, `SO_TIMESTAMP`) | Rejected by reading, not tried: a later `close_notify` or the rest of a large body overwrites it. It does give the age of a connection that is not accepted yet. |
| A ticker that detects pauses of the process | Chosen for waits in the kernel. It runs only while a connection is open. |
| Read the tile's modification time | A delete leaves none. |
| A log of recent changes in every replica | Chosen. A paused gateway is usually a deposed leader too, so the leader's own history is not enough. It is a slice, and gets an index only when a delayed write reads it. |
| Send the request's age, and let the leader subtract it | Unsafe if the gateway pauses between encoding and sending. The deadline is converted to the leader's clock instead, which an empty write returns. |
| Learn each client's clock offset | A proxy mixes clients, and the second request of a released queue looks like a confirmation of the first. The leader accepts a slow clock only from a retry that is a second later and as old. |

A fence that arrived before the deadline needs no further check, so an ordinary put only carries about 25 more bytes. Level 1 ignores them.
Prefix deletes are committed in the catalog's shards, because they leave no trace where no tile exists.

The probes remain for callers that give up within 100 ms. They end after four, with the status line's prefix; the one-byte probes and the
interim responses are gone. A write with no probe left is treated as late, from its last confirmed contact.

## Refusals of writes that were not abandoned

A put that waits through a failover while others overwrite its key looks like an abandoned one. It can still be answered as superseded,
if the other caller provably waited after it began. `TestGatewayPutsSurviveTwoFailures` has twelve writers on two keys:

| Version | Seeds with a refusal |
|---|---|
| An ordinary write counts as waiting only since its term began, or its key's last change | 7 of 13 |
| Every write carries its deadline, and a new leader defers its handover for 500 ms (measured together) | 6 of 38 |
| Its start is sent on the leader's clock too, because a resent body has a stale age | 2 of 38 |
| No handover for a second after a membership change | 6 of 38, on a later base that had 6 without it; removed |
| Instead of deferring the handover, no handover for 500 ms after an election | 9 of 75 |
| A late write waits up to 400 ms for the next overwrite of its key, with and without that rule | 1 of 75; 3 of 75. Chosen without it. |

A refusal remains if the leader joined the shard after the put began, or a change came from an earlier leader or a conditional write, and no overwrite follows. The test required that no put fails. It now
allows this one refusal, if the put succeeds when it is sent again. `TestGatewayPutWinsAContendedKey` tests reservations with a caller that has no deadline,
and lost its case of a request with four used probes.

## Result

On five local nodes, a client whose clock is off by -600, -30, -3, -0.6, 5 or 600 s put and deleted one key 60 times with no refusal. Overwriting another
client's fresh tile cost one 503 at -30 and -3 s. Of 20 puts that were held outside the gateway for 0.9 to 1.9 s and overtaken by a delete, 1 was applied; from 1.7 s, none.

`bench put --s3 --duration 8s --concurrency 64 --tile-size 2KiB` on five RAM-backed nodes, alternately, on a machine whose other load was falling:

| Version | Puts per second | Node CPU per put (ms) |
|---|---|---|
| Before | 6,808, 8,980, 11,030 | 0.59, 0.56, 0.60 |
| After (f57f30a) | 7,527, 9,364, 11,232 | 0.61, 0.63, 0.60 |

# Refusals without abandonment

## The problem

The [fifth check](../measurements/independent-check.md#the-fifth-round) had 503 for 37 of 1,124 tar uploads, and for six puts of new keys in a failover. The leader could order
a late write before a change only for one key, and only if it had accepted that change itself, from a gateway.

For a late write and a change, one of two things is true: the change started before the write's deadline, or its caller still waited when the write began. The first lets the write follow, and
the second lets it precede an overwrite. So every refusal between two overwrites was a lack of knowledge.

| Cause | Change | Test |
|---|---|---|
| One overtaken key refused a batch | The batch drops its superseded keys, and applies the rest | `TestLateUploadSkipsOnlyTheKeysThatWereOverwritten` |
| The Go client did not say when its caller waited | It sends a timing too, for one empty write in 10 s to each shard | The same |
| Only the accepting leader knows that time; a restarted replica's log is short | The leader asks the other replicas | The same, with a new leader; `TestLatePutOfANewKeySucceedsAtARestartedLeader` |
| A split's child saw every imported key as changed, and none of the prefix deletes | It asks the parent's replicas, and those ask their parent | `TestLatePutsSucceedAfterSplits` |
| A conditional write could not precede an overwrite | The leader logs the replaced MD5, and one such write may succeed there | `TestGatewayPutWinsAContendedKey` |
| A write on an idle connection proves only that its caller waited at the previous response | If it overlaps a running batch, the leader makes it take a new fence, and so a probe | `TestUploadSurvivesAPutOnAnIdleConnection` |
| The Go SDK signs by the last response's `Date`, up to 2 s behind, so its requests looked held in a proxy | Responses have `Age: 0`, which makes it ignore the date | `TestSDKKeepsItsOwnClock` |

A tar stream can name a key in two batches, and the first must not supersede the second, so a gateway's writes carry the ID of their call.

One first put to a cluster of two seconds' age was refused on a starved machine, and was not traced. Two causes were possible, and both are removed: the log of a shard without any
command counted as incomplete, and a slow reading of the leader's clock made the deadline early.

## Options that were not taken

| Option | Why not |
|---|---|
| Use an existing tile's modification time | It is wall time, so a wrong clock would let an abandoned write through. |
| Replicate each change's times | A follower needs a lower bound on the leader's clock, so it would have to poll it. It would not help a restarted replica. It would cover the one case that asking does not: a leader that has failed. |
| Probe every write on an idle connection | It would add a round trip to most puts. |
| Make later writers wait for a running upload | A write is also late while it waits in the gateway. |
| Order a late put before a prefix delete | A key that did not exist leaves no change, so nothing shows that it was absent while the deleter waited. |

## Result

`TestGatewayPutsSurviveTwoFailures` allows no refusal again, and passed 300 seeds. `TestGatewayUploadsSurviveOverlaps` passed 150.

Two callers uploaded the same 1,500 tiles by tar for 12 s, beside single puts and deletes of them, on 7 throttled nodes with 2 shards, alternately:

| Version | Failed uploads, with a new connection for each request | With connections that idle for up to 0.6 s |
|---|---|---|
| Before | 19 of 180, 18 of 171, 20 of 188 | 53 of 70, 42 of 80, 49 of 95 |
| Without the rule for idle connections | 0 of 154, 0 of 184, 0 of 178 | 7 of 56, 0 of 76, 1 of 168 |
| With it | Not run | 0 of 80, 0 of 65, 0 of 202 |

The first column had suggested that the work was done. The machine's load varied widely during the second.

The cases in which an abandoned write is not stopped are unchanged.

The simulation of large objects had been inconclusive at seed 480. That was the checker: a minute without a quorum left 41 unread puts open, one later failed condition kept them all
in the search, and a read of the old value sent it through their subsets. It now searches first with four of them for each failed condition. That seed's history is legal, and takes under a second.

## A superseded write leaves no change

One seed of 620 brought a deleted tile back. A delete that began after a put was abandoned counted as applied just before a slow overwrite, which had begun earlier than both. The
late put then saw only that overwrite, and followed it. The first fix compared the deadline with the time at which the last overwrite's caller still waited. That missed a conditional write after the
overwrite, and a new leader, and it used a lower bound where an upper one is needed. The log now dates an overwrite by the latest start of any write that it can supersede. Every bound of a key's starts then includes
the writes without a trace, on every replica. `TestAbandonedPutDoesNotUndoASupersededDelete` fails without that.

## The kernel's tick

Under load, `TestWriteBehindProxyDoesNotUndoLaterWrite` failed in 1 of 72 runs. The caller had connected during the pause and given up after 101 ms, and its next write followed within 0.1 ms.
`TCP_INFO` counts a connection's age in ticks of 4 ms, so the deadline could be that much too late. The error was old, but the start of a Go client's write had been known only from its arrival,
and its new timing removed that margin. The age now includes the longest tick.

That was not enough. In one CI run, `TestAgeOfAConnectionIsNeverTooSmall` saw 8 ms of ticks after 18.4 ms. One processor advances the tick count, and the others take over only after five of their own ticks,
so a host that stalls this processor stops the count. The coarse clock advances with the count, so its distance from the precise clock measures the lag, and both ages now include it. The test is unchanged.
On the loaded test machine, with a tick of 4 ms, the lag was above 10 ms in 9,235 of 1,034,138 samples, and at most 24 ms.

# Later changes

Superseding by time [lost acknowledged writes](../bugs/write-ordering/stopped-leader-clock-loses-put.md), and is gone. [bugs/write-ordering/hidden-close.md](../bugs/write-ordering/hidden-close.md) has the exceptions that remain.
The log of changes in memory became [a stored history](write-history.md).
