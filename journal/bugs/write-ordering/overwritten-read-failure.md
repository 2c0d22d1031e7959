# One failure of TestLargeObjects/overwritten_read

It failed once under heavy load, and the output was lost. The cause is unknown, and the test is unchanged.
It passed 24 times alone, 10 times among the other scenarios at `nice -n 19`, and 30 times in a row on one cluster.

Two paths would exceed the minute of `waitForLiveBytes`. Both would print `live_bytes = ...`:

- Overwritten pieces are freed after a checkpoint, which a shard without credit delays by `checkpoint.MaxDelay`, two minutes.
  The scenarios share a cluster, in random order. The 30 rounds were meant to spend that credit, but showed no delay.
- `object.Collector` leaves a free that has failed, as by a timeout, to the next sweep, and this test runs none.

The first path was the cause of a later failure: see [its fix](../large-objects/old-pieces-wait-for-checkpoint-credit.md), which closes both.
