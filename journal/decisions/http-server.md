# The gateway's HTTP server

## Problem

The S3 target is about 150,000 verified 6 KB GETs a second on one 32-core machine. That leaves 213 us of CPU
for each request, shared by the load generator, the gateway, the RPC to the shard leader and the read itself.

## Options

`go test -run '^$' -bench . -cpu 4 ./internal/gateway/s3` sends signed requests over 32 loopback connections to the gateway on
an in-memory store. The CPU time includes the callers, which took 31% of the GET profile. The net/http rows
come from a temporary handler that did less: the same signature check, SHA-256 and MD5, but no routing, scope or store.
Three alternating runs on a shared 32-core machine:

| Server | GET, CPU us | Allocations | PUT, CPU us | Allocations |
|---|---|---|---|---|
| fasthttp, whole gateway | 39, 41, 42 | 1 (373 B) | 69, 73, 75 | 5 (6.7 KB) |
| net/http, signature and digests only | 70, 79, 75 | 32 (2.7 KB) | 92, 112, 112 | 34 (9.0 KB) |

fasthttp saves about 30 us on each request, so it was chosen. It has no HTTP/2, so a browser uses six connections.

In the GET profile, read and write system calls of both sides take 52%, which is the floor for one request at a time
on a connection. The gateway's handler takes 20% (8 us), of which signature parsing and verification take 3.3 us.
A hand-written HTTP parser could save at most the 9% that fasthttp spends on parsing and formatting, and was not built.

## Decisions

- **State belongs to the connection.** The signing key, the scratch buffers and the context with the caller check live in
  a wrapper of the socket, so the request path takes no lock. A connection that alternates credentials derives the key
  again (four HMACs). The wrapper hides `*net.TCPConn` from fasthttp, which then does not use `writev`: a response above
  the 32 KiB write buffer takes two writes.
- **One copy of the request head.** fasthttp reuses its buffers, and the client may retain keys and data. The method, target
  and headers become one string, and the body gets a buffer of its exact size.
- **Bodies are streamed to the handler.** Otherwise fasthttp reads up to the size limit before authentication.
- **A refused body is discarded for up to 2 s before the socket closes.** Closing with unread data sends a reset, which
  a client that is still sending reports instead of `EntityTooLarge`.
- **The caller check polls for `POLLRDHUP`.** A one-byte peek was rejected: under TLS it sees the queued close_notify alert and
  takes the connection for open. With the check disabled, `TestPausedGatewayDropsAbandonedPut` fails: the abandoned put is applied.
- **A tar upload with a digest is limited to 32 MiB.** A digest at the end of a stream cannot be verified before the first
  batch is stored, and a signed hash that is checked afterwards authenticates nothing.

## On a cluster

`stripeseal bench put|get --s3 --concurrency 512 --duration 8s` on 12 nodes gave 20,485 PUTs and 33,357 GETs a second, with
588 and 259 us of node CPU each. Other work kept the load average at 64 to 77 on 32 cores, so these are not a measurement of the
target. In a 3 s profile of one node under GETs, request preparation took 16%, the client's `Get` 15%, the response write 10% and the
Go scheduler 24%. Preparation thus cost several times more than in the benchmark above; cold caches are a guess that was not tested.

## What failed

`RequestCtx.Time()` is not set when fasthttp calls `ExpectHandler`. It held zero or the time of an earlier request, so
puts with `Expect: 100-continue` failed the clock skew check only on some connections. The gateway reads the clock itself.
