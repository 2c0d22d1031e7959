# Where the time goes: 5b924a30 on 600 machines

One run of [the fleet scripts](fleet/README.md): 600 three-core nodes in 15 racks, 60 four-core clients, S3 with TLS, 561 GB of slides. [The summary](fleet/summary-5b924a30.txt) has all figures.
Spreads are median / 90% / last machine. Figures in parentheses are from [the run of 35b706de](where-the-time-goes.md), on other hosts and with an older generator, so the two did not alternate. [Smaller clusters](fleet-level-4.md) did.

**The whole peak is served through the loss of two: none of 54 million requests failed, and the generator dropped 0.016% (12.7% and 8.5%). No answer was wrong, and capacity writes were 1.21x.**

| Target | Result | |
|---|---|---|
| S2: 99.99% served, no stall over 1.5 s | 99.984%. One client dropped 8,524 tiles. 12 of 60 clients had a stall of 1.5 s or more, the longest 7.2 s. | **Missed** |
| L5: the median client's p99 at half the peak, 100 ms for puts and 200 ms for viewports | 54 and 119 ms (318 and 1,888, which included the loss of two) | Met; the goal of 20 and 35 ms is not |
| L10: packets a second at half the peak, 2,100; at 5%, 600 | 2,820 (4,190); 1,060 (1,780). Without the tunnel's own: 2,320 and 490. | **Missed** |
| L9: at twice the load that it can serve, 95% of that capacity; 3 bytes read for each served | Not run at twice. At 1.5 times the peak it served 91% of the requests, with 4.6 bytes read (7 at the peak). | **Missed** for the bytes |

## Time, beside the limit

| Phase | Limit, and how it is counted | Took, s | Typical request, ms | Slowest 1%, ms | Failed; dropped |
|---|---|---|---|---|---|
| Ingest by direct seal | 1.6 s by the disks. Nine in ten clients sent at most 123 MB/s, and none over 150; their links were not measured. | 74 / 91 / 109 | | | 0 |
| 5% of the peak, at the end | A put: three round trips and a sync, 10 ms. A cold viewport: three and a seek, 17 ms. | 20 / 20 / 20 of 20 | Put 14, viewport 21 | Put 60 / 78 / 117; viewport 58 / 115 / 281 | 0; 0 |
| Half the peak | The same | 45 / 45 / 45 of 45 | Put 22, viewport 39 | Put 54 / 77 / 1,440; viewport 119 / 227 / 4,016 | 84 of 11.6 million, all of one client; 0 |
| The whole peak; two nodes stop after 45 s | The same | 95 / 95 / 95 of 95 | Put 30, viewport 59 | Put 166 / 229 / 2,034; viewport 312 / 596 / 4,065 | 0; 0.016% |
| Their repair, 2.4 GB | 15 s of repair delay, and under 1 s of disk time | Last write 34 / 44 / 59 after the loss | | | |
| Half the peak, while 10.7 million tiles expire | The same | 30 / 30 / 30 of 30 | Put 23, viewport 39 | Put 63 / 88 / 185; viewport 135 / 257 / 481 | 0; 0 |
| 1.5 times the peak | The same | 34 / 35 / 37 of 30 | Put 223, viewport 1,939 | Put 4,383 / 7,090 / 9,380; viewport 6,152 / 11,919 / 15,376 | 0.57%; 8.5% |
| A marker's event, at the whole peak | One commit and a round trip | | 50 | The longest: 450 | None missing of 1,046 |

The ingest overran its 90 s, so the first phase at 5% has only nine clients, and is left out.

## What the median node did

| Of its three cores | 5% | Half | Whole, before the loss | 1.5 times |
|---|---|---|---|---|
| Computing: the node in user mode | 0.13 | 0.37 | 0.52 | 0.69 |
| The node in the kernel | 0.08 | 0.22 | 0.28 | 0.33 |
| The rest of the machine: the tunnel and interrupts. The sampler took 0.01. | 0.34 | 0.67 | 0.90 | 1.11 |
| Withheld by the host | 0.01 | 0.01 | 0.02 | 0.20 |
| Idle | 2.4 | 1.7 | 1.3 | 0.7 |
| The node's threads that waited for a core | 0.03 | 0.30 | 0.82 | 2.14 |
| Packets sent a second, with the tunnel's | 1,060 | 2,820 | 4,150 (7,870) | 6,470 |
| MB/s sent | 0.8 | 9 | 21 (34) | 43 |
| MB/s read from capacity disks; for each byte that leaders sent | | 3.0; 1.5 | 6.9; 1.7 | 22.7; 4.6 |
| Mean put at the gateway, ms: to the leader and back + admission and the wait for a round + commit + apply | 5 + 1.4 + 6.8 + 0.4 | 4 + 7.3 + 8.6 + 0.5 | 6 + 8.3 + 12.6 + 0.8 | 122 + 25 + 85 + 5 |
| Mean get, ms: at the gateway; of that at the leader | 11; 5.5 | 24; 15 | 36; 20 | 378; 196 |
| At the leader, side by side: the confirmation; the content of a miss | 5; 23 | 10; 23 | 13; 28 | 108; 313 |
| A viewport's wait in a disk's queue, ms | 0.9 | 1.5 | 1.9 | 29 |
| A bare UDP echo between two nodes, ms: median; p99 | 2.8; 38 | 2.6; 42 | 2.9; 41 | 6.4; 108 |

The node spends 790 µs on an operation at the peak, and the minimal program 121 µs on loopback. The tunnel spends more than the node. The disks make 28 seeks a second of a possible 500, so they are not the limit.

## Why the last ones were last

1. **Slower machines.** All dropped tiles, and all failures at half the peak, belong to one client. Its host withheld 1.8 of its 4 cores, and 1.8 of 3 from one of its gateways. Without that client the longest stall is 3.5 s.
   Of the other eleven clients with a long stall, seven had a gateway from which its host withheld 0.4 to 1.4 cores on average. The scripts have no load balancer that would leave such a gateway.
2. **More work.** The first two gateways serve twice the requests, and their client had the 3.5 s. The busiest leader served 5 times the mean of reads (7.5).
3. **The fault itself** stalled the slowest 1% of a client's requests for at most 1.5 s in any second.
4. **At 1.5 times the peak, nodes and clients both run out of processor time.** A node's machine saturates at about 2.3 busy cores and a client's at 3.2. Heartbeats of 450 nodes then failed, the control leader changed, and `status` said `unavailable` twice.
   The health was `ok` again 11 s after the phase.

Six nodes still reached 2.2 GB; see [that bug](../bugs/cluster/heap-never-collected.md).

## What stands in the way

- **Twice the limit (20 and 35 ms at p99) cannot be reached on these machines.** One UDP echo, without the product, has a p99 of 38 to 42 ms at every load up to the peak. A put needs three round trips in series, and a viewport waits for the slowest of 35 requests.
- **Packets.** At half the peak a node makes 1,360 socket writes for RPC, of which the ring has 570, and 505 for S3. Most of the other 450 packets are TCP acknowledgements. Rounds of 32 ms would save about 290, for 8 ms more on each put and cached read.
  Above 256 machines the tunnel adds about 500 packets a second of its own, which is most of the target at 5%.
- **A gateway cannot pass its S3 requests on.** On a host that leaves it 1.2 cores, 1,009 requests a second saturate it, even without leaderships.
- **Decodes.** A hot slide's leader receives 16 times the bytes of each chunk that is on a dead node.
