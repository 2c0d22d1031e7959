# An upload waits for a hung disk, and ends with an unknown outcome

- **Found by** the stability fixer, a model, among the missed targets that `TestHungDevicesAreNamedAndReturn` only prints (T4).
- **How it showed:** On five nodes with two hung devices, uploads stalled for over 9 s, and 206 to 459 tiles got an unknown outcome, in 6 of 6 runs.
- **Cause:** Without a spare node, a direct seal gave up only on a node that answered no probe. A node with a hung disk answers them.
- **Fix:** It also gives up on a chunk that has taken 2.5 s and four times the stripe's median. The tiles are then staged.
- **Test:** `TestUploadIsStagedWhileADiskHangs`.
- **Cost:** The other chunks of such a stripe are wasted, and count against the write budget as abandoned.

That stall still exceeded the target of 1.5 s. A limit of 1 s for all stripes failed `TestNewStripesSurviveTheLossOfARack`, in which a stripe must wait for a rack that takes 2 s.
So the limit is 1 s only for a stripe that has a chunk on every node, and the test now requires 1.5 s. If only the rack limit excludes the spare nodes, it stays 2.5 s.

## With racks

The limit is now 1 s also if the awaited node's rack has no node beyond its limit of chunks. If it has one, that node gets a hedge after 0.5 s, although the rack is at its limit: only one of the two keeps the chunk.
Only a rack with several slow nodes is still awaited for 2.5 s.

The new test, `TestUploadDoesNotStallWhileTheRackLimitExcludesAllSpares`, then still took 2.1 s. A write starts four stripes at a time, and each group waited for the same disk. A direct seal now starts no further stripe after one that lacked nodes.
**Cost:** such a write stages more of its tiles.
