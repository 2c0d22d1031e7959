# Shared connections, and other packets that carry nothing

**Problem.** On 270 machines at half the peak, a node sent 4,124 packets a second: 2,356 writes to RPC sockets, 506 S3 responses, and 1,263 others. Each costs about 150 µs there.
Keepalives (0.06 a second), retransmissions (0.6) and dials (0.7) were negligible, so the rest were bare TCP acknowledgements and further TLS records.

## Method

Six or ten nodes ran the peak mix in a private network namespace. A program on a TUN device delayed each packet by 1.5 ms, and counted it by its first frame, or by the frame that it acknowledged.
The machine had a load average of 40 to 110, and the nodes were starved, so only ratios are given, from one pair of runs each. That setup had no TLS, and so missed the records.

## When Linux sends a bare acknowledgement

From the kernel's rules as we know them, and consistent with the counts:

1. At once, unless the socket is in ping-pong mode. It leaves that mode whenever a delayed acknowledgement times out.
2. After 40 ms without a write. No socket option lengthens that.
3. When a second small segment is read before any write.

So a lone call costs three packets. Only UDP could make it two.

## What each change gains

| Change | Measure | Before | After |
|---|---|---|---|
| Ring peers share a connection | Acknowledgements for each Raft batch: ten nodes at 5% of the peak | 0.53 | 0.26 |
| | Six nodes at half the peak, at the same time | 0.32 | 0.19 |
| A write after a pause of 30 ms restores ping-pong mode | Acknowledgements for each S3 request, at 5%, with many responses over 40 ms | 0.48 | 0.30 |
| | The same at a quarter, with nearly all over 40 ms | 0.94 | 0.86 |
| No pong for a frame that arrived whole in several TLS records | Pongs a second, 50 machines at the peak | 39 | 2 |
| The records of an S3 response leave in one write, and start at full size | Segments for 20,000 bytes, in a test | 2 | 1 |
| A leader's answer saves the watch of a write its ping | Pings while the leader answers, in a test. They were 36 calls a second at the peak. | Every 250 ms | None |

The load generator uses package `rawsocket`, so the second change also applies to it: its acknowledgements for each response fell from 0.62 to 0.45. That is part of any comparison with an older generator.

On 50 machines at the whole peak, the packets that were neither an RPC write nor an S3 response fell from 1,946 to 984 a second with the first three changes, and to 761 with all. The pings were gone. That includes the effect of fewer Raft batches and of [read bursts](read-bursts.md).

## How to share

| Option | Verdict |
|---|---|
| The dialer announces its address | Rejected on paper. A former process with the same address could take over a peer's traffic, and the certificate's name would go unchecked. |
| Only messages use the peer's connection | Rejected on paper. It needs a second kind of liveness check, and the ping that detects a slow link's backlog would not wait behind the messages. |
| A connection for messages alone | The same for that ping, and calls to ring peers would keep their acknowledgements. |
| **All frames, after an exchange of random IDs in a ping and its pong** | Chosen. Each side reuses the existing code for calls, pings and timeouts. Older nodes discard the body of a ping, so it needs no feature level. |

**Costs.** A node that gives up on a paused peer also fails that peer's calls to it, which retry. The move to the shared connection can reorder messages once. Responses of up to 512 KiB and one more can precede a Raft batch.
The unused connection stays open. The simulation has no TCP, so only the tests of package `rpc` and those on real processes run this code.
The cases of a slow link and of a flapping one could not run on the busy machine.

## Not built

| Idea | Why |
|---|---|
| Leaving a byte unread, which suppresses rule 3 | We estimate 5% of the packets. It needs a second system call for each read, and a congestion window of four packets, which BBR has at times, would stall for 40 ms. |
| Calls in datagrams | About 6% of the packets at half the peak, for a second protocol with its own encryption, retransmission and firewall rule |
| Dialing all nodes in advance | At 270 nodes each held 403 dialed connections, and dialed only 0.7 more a second. |
| Later pings for a waiting call | They matter only in a collapse (64 a second), and would shorten the time that a starved peer has for its pong. |
| Another congestion control | It is the operator's setting. The machines use BBR, and had no retransmission timeout at the median. |
