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

The [independent check](independent-check.md) still had 7 such 503s in 600,000 writes, six of them around a purge. We logged each refusal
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
