# Separate machines at level 4

## Questions, each written before its run

1. **24 machines, dd6750b1.** How many of a node's packets carry no data, and how many are retransmitted? What tail do the machines and links have without the product, which no design can beat?
   Loopback has no such latency, loss or withheld cores.
2. **270 machines, 083243cd, which adds only metrics.** Where does a slow viewport wait? The first run showed no such tail on 24 machines, nor did earlier ones on 100. Above 256 machines the network opens its tunnels on demand.
3. **24 machines, each later build alternately with 35b706de.** Do the changes serve the peak share through the loss of two?
4. **270 machines, once 50 serve the peak.** Does that hold with hosts that withhold more, and with rarely used connections, so that a full-size run is worth its cost?
5. **600 machines.** 270 served the whole peak through the loss, and 50 did in three of the last four runs. Do 600? What are L5 and L10 there, what does an expiry wave cost, and what happens at 1.5 times the peak?
6. **50 machines, after the fixes of slow nodes and of the gateway's limiter.** These avoid several slow nodes sooner, and decode around two. Does that bring back the work that overload adds? Only hosts that withhold cores have shown it.
7. **50 machines, d058243f alternately with c9ba4a74, four runs each.** The worst run of question 6 was the newer build's. Is that a regression, and where do the requests of such a stall wait?

The first five cost about 930 core-hours, of which [the full size](where-the-time-goes-level-4.md) took 575. No answer of any run was wrong.

## Runs

Every run has a new cluster, ten gateways for each client (eight on 24), and the whole peak share with two adjacent nodes stopped. Except in the pairs named below, runs are on different hosts, which differ by more than most single changes.
*Lost* is failed plus dropped requests of the whole phase. The p99 is the median client's, and the packets are a median node's before the loss.

| Machines | Build | Lost | Put; viewport p99, ms | Longest stall, s | Packets a second at 5%; at the peak |
|---|---|---|---|---|---|
| 24 | dd6750b1, before any change | 1.9% | 2,220; 4,612 | 7.9 | 1,420; 5,960 |
| 270 | The same with metrics; the nodes had stopped at half the peak | 10.6% | 4,461; 6,300 | 24 | ; 7,120 |
| 50 | The same, on the hosts of the next row | 4.5% | 3,361; 6,951 | 12 | 1,440; 6,230 |
| 50 | 4a962c64: the paced ring, shared connections, read bursts, bounded leaderships | 6.8% | 4,067; 7,139 | 14 | 550; 4,160 |
| 50 | 5b28a48e: credit for decodes, one search for a leader, leaders by load | 3.5%, all dropped | 169; 372 | 15 | 540; 4,050 |
| 50 | 76378ad9: credit for copies, and the generator's fix | 0 | 321; 566 | 2.5 | 550; 4,030 |
| 270 | 3a8c897e | 0.001% | 260; 554 | 3.1 | ; 4,090 |
| 50 | bb31b171 with the random delay of seals | 0.1% | 760; 1,212 | 7.3 | 560; 3,960 |

These alternated with 35b706de on 50 machines, all with one generator. Each group of three shared its hosts.

| Build | Lost | Put; viewport p99, ms | Longest stall, s | Packets a second at 5%; at the peak |
|---|---|---|---|---|
| da1cf420 | 0 | 187; 298 | 2.9 | 580; 3,810 |
| 35b706de | 8.0% | 4,624; 5,755 | 18 | 1,480; 6,870 |
| da1cf420 | 0 | 168; 584 | 2.7 | 610; 3,870 |
| 35b706de | 6.0% | 2,494; 4,841 | 31 | 1,470; 6,340 |
| 5b924a30 | 0 | 150; 318 | 1.9 | 650; 3,830 |
| 35b706de | 2.9% | 2,130; 4,428 | 8.5 | 1,460; 6,140 |

For question 6, c1e94e38 alternated with c9ba4a74 on one set of 50 machines, for 60 core-hours. Each had its own generator, and a phase of 70 s with the loss after 35 s. The worst host withheld 0.7 to 2.0 cores in a run.

| Build, in the order of the runs | Lost | Put; viewport p99, ms | Longest stall, s | Most nodes demoted |
|---|---|---|---|---|
| c1e94e38 | 0.50%, all dropped | 466; 805 | 8.0 | 2 |
| c9ba4a74 | 0.55%, of which 0.016% refused | 1,673; 4,448 | 12 | 0 |
| c1e94e38 | 2.2%, all dropped | 1,109; 2,658 | 31 | 2 |
| c9ba4a74 | 0.42%, all dropped | 165; 269 | 12 | 2 |
| c1e94e38 | 0 | 113; 250 | 4.1 | 2 |
| c9ba4a74 | 0 | 96; 148 | 0.9 | 1 |

No answer was wrong, and demotions did not spread. **Both builds missed S2 in two runs of three on these hosts, and the worst run was the new build's.**
In that run the bulk reads made 65 seeks a second on each node after the loss, against 14 in the first, and one client's viewports took 6 s at the median. The gateways' p99.9 was at most 1.5 s, so those requests waited before a gateway read them. That was not traced.

Question 7 took 85 core-hours, with the same phase on other hosts. The worst host withheld 1.8 to 2.1 cores after the loss in every run.

| Build, in the order of the runs | Lost | Put; viewport p99, ms | Longest stall, s | Cores withheld from the median node |
|---|---|---|---|---|
| c9ba4a74 | 0 | 85; 121 | 1.0 | 0.09 |
| d058243f | 0 | 145; 345 | 2.1 | 0.14 |
| d058243f | 0 | 196; 329 | 2.3 | 0.29 |
| c9ba4a74 | 0 | 278; 684 | 3.7 | 0.41 |
| c9ba4a74 | 0.033%, of which 0.027% refused | 854; 2,116 | 8.3 | 0.41 |
| d058243f | 0 | 201; 249 | 1.0 | 0.42 |
| d058243f | 0 | 189; 240 | 2.0 | 0.36 |
| c9ba4a74 | 0 | 179; 256 | 2.5 | 0.30 |

**These runs show no regression:** the newer build lost nothing in four, and the worst run was the older one's. No answer was wrong. The stall of 31 s did not repeat, so it stays untraced. L4's 1.5 s held in one run of each build.

## What each step showed

- **The viewport's seconds are not the disks'.** On 270 machines at half the peak, a disk made 11 seeks a second of 500, and its queue took 1.4 ms. That run's viewport p99 was only 159 ms, so the 1.9 s of 600 machines did not repeat there.
  At the whole peak the tail was a queue for decodes: 2.6 s on average, against 0.19 s for reading the live node that they avoided.
- **Fewer packets alone stopped no collapse** (the fourth row). Bounding the work that overload adds did. We did not run the second without the first.
- **The generator collapsed by itself.** After a short stall, a client opened 950 TLS connections a second, which saturated it until all pools had their 1,024. Its pools now grow only while it has processor time.
  That changes the benchmark: the cluster sees fewer handshakes from a saturated client. Waiting for a connection still counts as latency. The generator also delays its TCP acknowledgements now, as the nodes do.
- **What looked like the loss was a wave of seals.** On 270 machines all clients stalled 3 to 7 s after the loss. We first blamed the failover. The counters showed that every scanner had just filled its first stripe; see [seal pacing](../decisions/seal-pacing.md).
- **The first balancer sent a hot shard back and forth** between two machines with slow processors (the last row); see [leader balance](../decisions/leader-balance.md).

## On one machine

`bench_run`, f781ad2f against 35b706de, alternately, `targets.sh t1 t2 c1`. Loopback has no paced rounds or read bursts, and nothing changed there.

| | 35b706de | f781ad2f |
|---|---|---|
| T1, PUT a second | 40,541; 38,955; 37,795 | 40,698; 39,033; 38,180 |
| T1, GET a second | 124,539; 121,434; 112,771 | 124,473; 121,328; 112,569 |
| T2, PUT a second | 2,642; 2,299; 2,305 | 2,498; 2,340; 2,327 |
| T2, GET a second | 5,639; 4,820; 5,012 | 5,562; 5,123; 5,311 |
| C1, µs | 711; 755; 770 | 732; 755; 763 |
| Its put p50, ms | 6.1; 6.1; 6.2 | 6.6; 6.6; 6.7 |

`bench_run`, 981544ce against 35b706de, alternately, `targets.sh l1`. **L1 is somewhat worse:** it held in one run of three, against two. The cause was not traced. No request was refused.

| | 35b706de | 981544ce |
|---|---|---|
| Put p99 in the worst 5 s, ms | 18.3; 17.5; 15.2 | 18.9; 22.1; 17.7 |
| The same for deletes | 18.4; 22.1; 17.5 | 23.2; 21.1; 19.8 |
| Put p50, ms | 6.1; 6.1; 5.8 | 6.7; 6.7; 6.4 |
| Full redundancy after the loss, s | 18; 22; 18 | 23; 32; 24 |
