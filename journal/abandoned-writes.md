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
small segment by 40 ms, but acknowledges two when the application reads them. After four probes the stream
continues as `100 Continue`, which only long tar uploads, large `DeleteObjects` and contended conditional writes reach.

## Contention

Many writers of one key used to retry until each had won a round, which would now exhaust the free probes.
A rejected put whose fence is from after its call began, and whose key a pending unconditional write is about to
overwrite, is now acknowledged as ordered just before that write. The condition on the fence matters: a pending
write may already have been served by a newer leader before the put was called.

## What the HTTP server had to change

It held back the end of a response while a pipelined request was buffered, and a probe would have landed inside
that response. Every response is now flushed.
