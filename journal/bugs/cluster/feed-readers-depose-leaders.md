# Feed readers that caught up deposed leaders

**Found by** a tester (a model), on five nodes with two threads each: 1,000 readers, 30,000 changes behind. Up to 22 puts failed, the longest took 13 s, and the control group had 5 to 9 elections.

**Cause.** `LogServer.Read` and `Slides.Describe` had no admission. A thousand runnable scans delayed the node's heartbeats, and their retries did the same to each successor.

**Fix.** `feed.ReadSlots`: a node runs one long scan, one short scan and one description at a time, and refuses a read after a wait of 1 s. No slot is held during a call to another node,
during the wait for a change, or during a sync.

The same mistake was in two more places. Each of the first readers of a feed called every shard to open it, and they now share one round. Scans of the catalog had no admission, and a node now runs eight at a time.
The leaders' deletes, restores and listings of retained tiles still have only the transport's limit of 16,384 handlers.

**Result.** The tester's script, once on a busy machine: 0 of 2,554 puts failed, and there was no election. The same with `present`: 0 of 2,556.

**Cost.** Readers that catch up get one core. In that run they got 1,227 pages in 20 s, and 3,574 requests got 503; before, 94% did. Each partition still decodes the whole log.

**Tests.** `shard/feed_slots_test.go` and `TestFirstReadersOfTheFeedShareItsOpening`.
