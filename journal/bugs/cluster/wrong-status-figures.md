# Four wrong figures in `status` (N10)

- **Free space:** the size of draining and lost nodes, and of draining disks, counted. `Status.GetCapacity` is now the one source of the warning, the page and the metric.
- **"84 of 42" degraded segments:** the count included checkpoint stripes, and a shared segment once for each shard.
- **Life of an added disk:** its bytes were divided by its node's age. Each device now has a baseline of time and bytes in the control group. A time alone would have left
  the disks of existing clusters wrong, and the label's format time is wrong for a replaced disk, whose counters continue. Under an old control leader the life is unknown.
- **First drive to wear out:** the page now counts the drives that it cannot rank.
