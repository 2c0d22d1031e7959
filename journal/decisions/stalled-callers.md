# Stalled callers

## Problem

Three kinds of caller excluded all others from a gateway:

- At 4,096 connections fasthttp wrote its 503 from the accept loop. Under TLS that write starts a handshake, which had no deadline because
  the connection wrapper hides the TLS type. One silent connection then stopped every accept. Without TLS, the probes got the 503.
- 128 PUTs that declared 4 MiB and sent nothing held all 512 MiB of body memory for 158 s, so a GET of 100 KB got 503.
- Readers that did not read held the same memory for 30 s each.

## Options

| Option | Why not |
|---|---|
| Shorter timeouts | They fail slow links while nothing is scarce, and a caller can reconnect. |
| Limits for each address or credential | Behind a proxy all callers have one address, and all viewers share a credential. |
| Reserving memory as bytes arrive | A caller that stops before its last byte holds as much, and partial reservations can deadlock. |
| Evicting the oldest holder at once | Under a real overload uploads would evict each other and none would finish. A 503 has no effect; a reset has an unknown outcome. |

## Decision

A connection yields only when another request needs what it holds, and only after it has waited 1 s for its caller without moving 32 KiB, the
rate that uploads already had to keep. Progress is counted at the socket, so it is the same under TLS, and a trickle does not reset it.
A connection whose request is inside the cluster is never stalled.

Connections without an authenticated request have their own queue, which drops its oldest and never refuses. The probes never leave it.

Reads cannot wait for memory, because the tile is loaded already and the goroutine that delivers it must not block. So reads, and then bodies of
tile size, have higher limits than large uploads. That covers the second before a stalled upload can be evicted.

## What remains

A credential that keeps 640 MiB of bodies moving at over 32 KiB/s each is an overload, and others get 503. A flood that opens 4,096 connections
within another caller's handshake closes that caller's connection.

## Measured

One run each on a shared machine, 5 nodes on loopback with the default limits, with and without TLS. The table has the statuses of the liveness
probe, and of a GET and a PUT of 100 KB and of 4 MiB, sent 0.3 s after the stall began.

| Stall | Before | After |
|---|---|---|
| 128 PUTs of 4 MiB that send one byte | Probe 200, the others 503 | All 200; the slowest in 0.72 s |
| 200 readers of 4 MiB that read nothing | Probe 200, the others 503 | All 200; 0.68 s |
| 4,100 silent connections | All 503 or reset; under TLS no answer in 6 s | All 200; 0.14 s |
