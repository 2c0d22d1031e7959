# A split refuses puts at 82% full (open)

- **Found by** a developer, a model, in the simulation.
- **Cause:** for about a second, the parent's leader still reports the quota of the whole shard, and the child's leader that of its half. In a trace on 40 MiB, the quota went from 11 to 20 and then to 14 MiB.
  Disks refuse a seal in that second, and the leader avoids them for 5 s more. It needs checkpoints of one shard that are a large part of the capacity: here a quarter.
- **Failed attempt:** a shard without a checkpoint reserved no second base. The early refusal went away, but seals took that space, and the cluster ended at 97% instead of 95%, inside the reserve that frees need. Withdrawn.
- **Why no order helps:** two nodes hand the quota over through the map. Their reports overlap, which refuses puts for seconds, or leave a gap, in which seals take reserved space for good.
- **Test:** `TestKnownBugSplitRefusesPutsBeforeTheClusterIsFull`.
