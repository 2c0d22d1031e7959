# What separate machines showed

The figures of the three runs are in docs/scale.md. Each size showed something that one machine had not.

## 24 machines: repair

Repair was paced only at the disks. When two nodes were declared lost, every leader read whole stripes at
once, and put p99 for each second went from about 50 ms to 650 ms for ten seconds. A node's leaders now
rebuild 32 MiB of stripes a second while clients write. On 100 machines the median client's peak was then
244 ms. That is another cluster size, so it is no controlled comparison. The cost is a slower repair on a
small, full cluster: by calculation about 3.5 TB of lost chunks a day on 24 nodes.

## 100 machines: the ring's successor

With two adjacent nodes lost, the next node on the ring became the preferred leader of three nodes'
shards. Its puts timed out for several seconds, and 9,234 failed. That its two cores were saturated is an
inference: all the errors name that node, but its CPU was not recorded. The leaders of a lost node's shards now
rotate over each shard's five nodes. On 600 machines no put failed, but there the two losses were 18 s apart.

Until the repair delay has passed, the successor still wins every election. Rotating the order of
campaigns would spread that too, but would let standbys with older logs campaign first. It was not tried;
failover.md has the handover that replaced it.

## 600 machines

A node's first seals coincide, because all scanners start together; put p99 rises every 12 s, the time
in which one scanner fills a stripe (seal-pacing.md). Health was `degraded` in 4 of 24 samples outside
the failure, for one sample each, and we did not find out why. The slowest reads took 4.3 s, also unexplained.
failover.md has the likely causes of both.
