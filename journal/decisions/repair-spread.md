# Repair of a dense machine

**Problem.** A machine with 42 TB of tiles has 50 TB of chunks, and each is rebuilt from 16 others. The target is one day. Disks that clients saturate leave 19 MB/s
on each node for that, and the busiest source decides the time.

## Options

A model of 600 nodes without racks, in which every window of every ring is used equally: 300,000 trials of six failures, and the mean over 20 lost nodes. For today's placement it gives 1.0% and 8.7,
where the placement code gives 1.3% and 9.1. The work is that of the busiest node, as a multiple of the mean. No repair of this size was timed.

| Stripe | Rings | Parity's share of W1 | Loss by six failures | Work, any sources | Work, without the closest neighbours | Days at 19 MB/s | MB/s for one day |
|---|---|---|---|---|---|---|---|
| **16+3** | **8** | 1.19 | 1.0% | 8.7 | **6.0** | 5.2 | 99 |
| 16+3 | 12 | 1.19 | 1.5% | 6.9 | 4.6 | 4.0 | 76 |
| 16+3 | 16 | 1.19 | 2.0% | 6.0 | 3.9 | 3.4 | 64 |
| 12+3 | 24 | 1.25 | 1.4% | 5.8 | 3.5 | 2.5 | 47 |
| 16+4 | 128 | 1.25 | 0.3% | 2.5 | 1.6 | 1.5 | 28 |
| 20+4 | 128 | 1.20 | 0.6% | 2.3 | 1.6 | 1.7 | 32 |
| 20+4 | 256 | 1.20 | 1.2% | 1.8 | 1.4 | 1.5 | 29 |

- **No placement reaches a day at 19 MB/s.** A perfectly even repair of 16+3 moves 1.42 TB on every node, which takes 21 hours, and random placement is 1.2 to 1.3 times that.
- With racks and the voters' 0.2%, 12 rings would be at 2.2%, over D2. Trailers, tables and checkpoints add about 0.03 to W1, which excludes 12+3 and 16+4.
- **Built: a rebuild leaves out the two sources that are closest to the lost node on all rings.** It needs no state and changes no placement. With the placement code, 100,000 stripes and 20 lost nodes,
  the busiest node does 6.3 times the mean instead of 9.1. That is 9 TB: 5.5 days at 19 MB/s instead of 7.9, and 6 hours on idle disks, where the leaders' base rate makes it 14.
- **Not built, and the way to the target: 20+4 on 128 rings, with a sixth of the disks' time for repair.** It keeps W1 and halves D2. It needs 26 nodes, a ring count that depends on the geometry,
  a rebalance of all old stripes, and a measurement of R1 with that share.
