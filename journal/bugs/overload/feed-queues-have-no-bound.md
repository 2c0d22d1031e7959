# Outboxes filled the SSDs, and flat keys filled the feed

- **Found by:** a reviewer, a model, from reading (O24, O25).
- **How it showed:** while the first shard was down, each change added its key to an outbox without a limit. Random keys in a flat directory took 51 B each in the log,
  which at the peak expires the cursors of all buckets in two minutes (computed).
- **Cause:** both queues kept exact keys, although the feed's contract allows wider ranges.
- **Fix, at level 4:** both give up precision instead of space or cursors.
  - Above 16 MiB, a leader rewrites its outbox to one change for each slide (`feed/coalescing.go`). The names of existing slides are bounded by the shard's index.
    Those of deleted slides are not, so beyond 8 MiB they become the event `purged` of their common directory, which every reader must handle already. No put waits for any of this.
  - A nearly full log joins the ranges of its oldest records in place (`feed/log_limits.go`). It drops records only once those have half of its size.
- **Rejected on paper:** an overflow mark that ends all cursors, which suspends every backup. Merging several records of the log: a cursor among them would get events from before itself, perhaps from before a forced recovery.
- **Tests:** `TestOutboxStaysBoundedWhileTheChangeLogIsDown` and `TestFlatKeysDoNotExpireTheCursorsOfTheFeed` fail without it. Every fourth seed of `TestRandomFaults` has an outbox limit of 512 B.
- **Cost:** a follower lists whole slides after such an outage, and scans a `purged` directory. Exact ranges last for at least 512 MiB instead of 1 GiB. A full log refuses appends until it is trimmed.
- **Not fixed:** with a directory for each tile, each put is an event with its own name, which no summary can keep. All events still pass through one shard; if it lags, the outboxes coalesce.
