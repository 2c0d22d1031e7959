# RPC transport: system calls for each call

## Problem

Every get and put is at least one call, and a system call or a wakeup costs 5 to 15 us on the development VM. A profile of
`BenchmarkCall` (6,000-byte responses, 256 callers, 4 threads) had 54% of its samples in system calls: 33% in `writev` and 19%
in `read`. The floor for an isolated call is two writes and two reads. Under load it is the kernel's two copies.

## Method

`go test ./internal/transport/rpc -run - -bench Call -cpu N` with `GOGC=off GOMEMLIMIT=100MiB`: both ends in one process, one loopback
connection, a 64-byte request, closed loop. CPU time is for both ends. Variants ran alternately, three times each, on a shared
32-core VM with a load average of about 8. With 4 threads and one caller the noise (54 to 165 us) hid every difference, so the
comparisons use one thread where possible, and count system calls from `/proc/PID/io`.

## Options

One thread, 6,000-byte responses. Each row differs from the first in one change.

| Variant | 1 caller: CPU us | Reads, writes for each call | 256 callers: CPU us | Writes for each call |
|---|---|---|---|---|
| The sender writes if no write is running | 25.9 to 26.4 | 2, 2 | 27.4 to 28.4 | 1.99 |
| A goroutine always writes | 28.0 to 30.9 | 2, 2 | 24.4 to 28.9 | 1.80 |
| Yield between the writes of a backlog | 26.2 to 29.8 | 2, 2 | 18.9 to 25.5 | 1.99 |
| Read until `EAGAIN`, as `net.Conn` does | 28.2 to 31.1 | 4, 2 | 24.1 to 27.9 | 1.99 |

The first design assumed that frames would queue up behind a running write. That was wrong in the case that matters: a process
with no spare thread runs no other sender during the write, so it coalesced nothing. A writer goroutine alone did not help,
because the scheduler runs a new goroutine next, before the other senders.

The choice: with 4 or more calls in progress on the connection, the sender starts a goroutine that yields once and then writes.
Below that, and for one-way messages, the sender writes. The threshold was not tuned.

| Threads, callers, response | CPU us before | CPU us after | Writes for each call |
|---|---|---|---|
| 1, 1, 6,000 B | 27.0 to 28.8 | 23.9 to 28.2 | 2.00, unchanged |
| 1, 256, 6,000 B | 25.5 to 27.6 | 8.2 to 12.2 | 1.99 to 0.04 |
| 1, 256, 64 B | 16.2 to 23.3 | 2.2 to 2.4 | 2.00 to 0.04 |
| 4, 16, 6,000 B | 47.0 to 61.6 | 39.7 to 43.4 | 0.99 to 0.58 |
| 4, 256, 6,000 B | 32.2 to 35.0 | 27.3 to 29.5 | 0.71 to 0.38 |
| 4, 256, 64 B | 13.0 to 14.7 | 9.6 to 10.7 | 0.46 to 0.27 |
| 4, 4, 4 MiB | 4,812 to 5,263 | 4,778 to 5,376 | about 3 |

A call allocates twice: the request's body and the response's. With spare threads, a call costs more CPU time and batches are
smaller; the cost for each call falls as the process saturates. The effect of the yield on open-loop latency was not measured.

## Other decisions, not measured alone

- Timeouts use one 20 ms sweep that runs only while a call waits. Silence is counted in sweeps, so a process that was itself
  paused does not declare its peers silent. Nor does a sweep count while the connection waits for its own reader or writer (`whole-peak.md`).
- A ping waits behind a large request on a slow link, so the acceptor also sends pongs while a frame is incomplete.
- A connection that carries only messages has no timer. A send adds a ping after 2 s without traffic from the peer, and a later
  send closes the connection if that ping is overdue.
- Handlers above a limit are refused, not queued. A queue could deadlock nested calls and would hide overload from the router.

## TLS

A deployed cluster always has TLS, and a read cost twice as much with it. The cipher was not the cause. `tls.Conn` blocks, so every
frame went to a writer goroutine, each record was a system call that also woke the runtime's monitor thread, and every read ended
with `EAGAIN`. The session now sits on a stream that never blocks (`rpc/tls.go`): it collects records in memory, and returns `EAGAIN`,
which `crypto/tls` treats as temporary. Both kinds of connection then share the plain path.

`cluster up [--tls]` with 12 nodes on 8 shared cores, RAM-backed. `bench get --size 256MiB --slide-tiles 2000` and `bench put`, 128
callers unless batched, 1.5 to 2 s each. TLS applies to S3, to clients and between nodes. Node CPU us for each tile, three alternating runs:

| | No TLS | TLS before | TLS after |
|---|---|---|---|
| S3 GET | 241, 211, 249 | 404, 422, 384 | 249, 288, 262 |
| Go client, single get | 98, 75, 83 | 182, 183, 161 | 85, 97, 91 |
| Batch get | 31, 23, 25 | 43, 45, 45 | 28, 34, 32 |
| S3 PUT | 654, 542, 558 | 721, 806, 686 | 579, 686, 661 |
| Direct seal | 47, 42, 47 | 72, 68, 62 | 66, 61, 54 |

By the medians, TLS now adds 9% to an S3 GET, 18% to an S3 PUT, 26% to a batch get and 31% to a direct seal.

## Workers for deferred writes

The goroutine of a deferred write grew its stack each time, which was 2% of a closed-loop GET. It is now one of the endpoint's workers. Five nodes with 256 connections, two pairs at the same time on a busy machine:
62,300 and 60,800 GETs a second before, 67,700 and 63,400 after. The CPU time did not resolve it (55 and 45 µs against 53 and 46), and PUTs were equal.
