# Separate machines through S3 with TLS

**Problem.** No run on separate machines had used TLS, and none had rebuilt more than 1 GB of chunks or a large index.

## Method

Each node is a virtual machine on a network that is tunnelled in software, with `throttle = true`, four capacity disks, mutual TLS (P-256) and 8 shards.
Client machines upload their own slides, and then each runs `bench peak --endpoint ... --preloaded --peak-multiple 1 --nodes N` against its own gateways.
The gateways of the machines that will be destroyed get no requests. The generator checks every answer. A latency is the median client's, with the worst client's in parentheses.
The tunnel uses about as much CPU as the node, and the host withholds up to half of some machines' time. Every figure is one run.

## The load generator's handshakes

On 24 three-core machines, put p99 rose by a second each second from the start of every run, to 4 s, and again after any stall. The client had 8,000 sockets: each request
that found no idle connection began a handshake, and the handshakes delayed the next requests. The pool of an endpoint now grows by 100 connections a second,
and the first second's p99 fell from 893 to 129 ms.

The restart of a rack then failed 32 requests with connection errors. A stopping node closes connections that stay unused, and the generator's HTTP library does not
notice that before it writes. It now checks a connection that has been idle.

## Three cores are too few for 24 machines

At the peak share a machine used 1.7 cores, of which the node had 0.87. After two were cut off, degraded reads took its traffic from 25 to 40 MB/s, and the repair to 55 to 75.
The ring's neighbours saturated, 66 leaders stepped down, put p99 was 5.6 s, and 950 puts failed (83c7bb7). A twelfth of all reads is degraded at this size, and each reads 16 chunks.

## Rebuilding 20 GB on each of two nodes

24 six-core machines and 6 clients, 204 scanners, `cache_size = "64MiB"`, SSDs in RAM, and a repair delay of 15 s (9d99d5a). The fill was 380 GiB in tiles of 48 KiB, which left 20.3 GB of chunks on each node.
Two adjacent nodes were destroyed.

| Phase | Put p99 in the median second, ms | In the worst 5 s | Viewport p99 in the median second | Refused writes |
|---|---|---|---|---|
| 5% of the load | 24 | 45 (58) | 17 | 0 |
| Peak share | 35 | 43 (53) | 52 | 0 |
| Degraded | 44 | 48 (55) | 72 | 0 |
| Voters are replaced, 40 s | 571 | 5,767 (7,635) | 186 | **16,330** |
| The repair's last 200 s under load | 64 | 97 (129) | 86 | 0 |

The failure itself stalled requests for 0.8 s. 38 GiB were rebuilt in 674 s, at 23 segments a second until the last tenth, which the ring's neighbours had alone because they led more shards.
The load ran for all but the last 40 s, with one break of a few seconds. No answer was wrong.

Two faults showed. The five nodes that installed snapshots refused writes for 5 to 34 s. And in the break the repair was no longer paced, so that 363 of 60,000 reads timed out.

## Rebuilding an index of 100 million entries

Five eight-core machines, `cache_size = "1GiB"`, and 100.4 million tiles of 200 B in 76 shards: 3.9 GB of index on each node. Under the peak share, one node's SSD was emptied.
It installed 77 snapshots in 375 s, and rebuilt its slot tables from the chunks. The load ran throughout but for one break of about half a minute; no request of 2.6 million failed, and no answer was wrong.

Put p99 in the median second was 224 ms before the loss and 156 ms during the rebuild, and 36 ms after it. So this run says nothing about the rebuild's share of the tail:
it began a minute after the fill, and when we looked, the host withheld 47% of the rebuilt machine's time and 32% of another's.

The fill itself, a closed loop at 292,000 tiles a second, had 1.3% of its tiles refused, once for 9 s in a row, while the indexes were behind with compactions.

## 100 machines

100 three-core machines in 10 racks, and 10 four-core clients (6a4e3af).

| Load | Put p99 in the median second: before the loss; in the repair | Failed writes | Seconds to `ok` |
|---|---|---|---|
| 5% | 24 | 0 | |
| The peak share | 320; 1,516 | 23,285 of 3.6 million | Over 65 |
| Half of it | 47; 69 | 0 | 57 |

At the peak share, machines stood at 2.3 to 2.4 busy cores plus 0.4 withheld, of which the node had 1.2, and the clients started their requests up to 3 s late. We had
2,048 cores in all, so 600 machines could have no more than three each. We therefore ran the faults at half the share there, and the whole share without faults.

## 600 machines

docs/scale.md has the figures (e9a5d8a). The steps followed each other on one cluster:

1. Two racks of 40 ran version 1. Under load, each was stopped at once and started with the new binary, 15 s apart, and then the level was finalized. The first run also opened the mesh's
   connections, on a network that delays the first packet to a peer. The 20,500 refusals began 5 s before the first restart, and the worst client was 7 s late before it.
2. 5% of the load. Put p99 took 5 s to fall from 184 to 30 ms.
3. Half the share with 240 samplers. In the six seconds around the loss, the worst second's put p99 was 132 ms for the median client and 1.2 s for the worst. The worst 5 s of the repair had 200 (1,122) ms.
   608 MiB were rebuilt. Throughout, some client had viewports of over 1.5 s; we did not trace them, and suspect hot slides on the machines whose host withheld the most.
4. The whole share. The backlog grew for 20 s, and the cluster served 79% of the rate. Of the offered tiles, 5% failed and 10% were dropped by the generators; the rest came late. The health was `ok` 8 s after the load ended.

Capacity amplification was 1.21, with 0.008 for checkpoints. The audit log had 5 MiB. Nodes that joined late installed 1,636 snapshots in the seconds after `init`.

**Left.** A leader that does not answer `status` in time makes the health `unavailable`, although it may serve. At this size that happened in several samples with no fault.

## Against version 1 on 24 machines

24 six-core machines and 6 clients, with TLS, 192 shards, `cache_size = "32MiB"` and 204 scanners. Each run made a new cluster with 12 million tiles of 200 B, so that snapshots have a size, and 10 GiB of slides.
Two adjacent nodes got SIGSTOP after 35 s, with a repair delay of 10 s. The versions alternated (cd3b4d2 and ae6918f). The host withheld 1.1 to 2.8 cores from the worst machine of each run.

| Put p99 of the worst 5 s, ms | New | Version 1 |
|---|---|---|
| 5% of the load, in the median second | 24, 27, 38 | 22, 20, 22 |
| Before the failure | 60, 72, 71 | 33, 28, 58 |
| Degraded | 66, 76, 80 | 57, 46, 63 |
| Repair | 144, 122, 106 | 5,046, 1,913, 4,882 |
| Refused writes | 0, 0, 0 | 5,276, 0, 3,246 |
| Longest request of any kind and client, s | 1.44, 1.08, 1.03 | 6.5, 2.6, 6.4 |
| Seconds to `ok` | Over 76, over 106, 74 | 65, 57, 79 |

The refusals of the run with 20 GB did not recur. Version 1 has them too, which the earlier series had missed because their indexes were nearly empty.

Two results are worse. The healthy tail is twice version 1's; we suspect the wait for five voters on machines with uneven steal, and did not separate it with `staging_code = "copies"`.
And the first two repairs had not ended when their runs did, with 10 and 36 of about 2,300 segments left. In the second, the last 110 segments, of fewer than ten shards, went at two a second. We suspect the governor's congestion floor on a slow leader.
So the limit of half more time to full redundancy was exceeded in at least one pair.
