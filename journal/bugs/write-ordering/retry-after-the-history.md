# An SDK's retry after an hour was a new call (narrowed; the rest is proved)

- **Found by** the author of the list of promises, a model, by reading.
- **How it showed.** A shard forgot an invocation ID after an hour, even if it had had only a few writes. The control group forgot one after 256 changes. A `--slide-index-delay` under 20 minutes shortened the time for which a retry gets its first result.
- **Fix.** At level 4 a log keeps its fingerprints while it has at most 131,072, which is an hour at the peak, and 128 generations, which is ten hours or more. The control leader keeps 16,384 IDs in memory.
  A shard whose puts have IDs keeps their details for 20 minutes, whatever the delay is.
- **Tests.** `TestRetryIsSuspectedForHoursOnAQuietShard`, `TestRetryOfABucketChangeIsRefusedAfterItsIDHasLeftTheStoredList`, `TestShortSlideIndexDelayKeepsTheFirstResultOfACall`.
- **Cost.** Up to 512 KiB for each of two logs stays on an idle replica's SSD and in its memory.

## The attempt that failed

A request that is numbered as a retry, and whose first attempt may predate the history, got 500: `MayHaveForgotten` was true once any ID had been dropped.
In the simulation, with the windows shortened to seconds, 20 of 20 retries whose first attempt had never arrived then failed, against 0 of 20. Every shard is in that state after its first hour, so no SDK could retry after a 503 or a dead gateway.

## Proof

An SDK signs each attempt again, and no header dates the first. In X, attempt 1 of a put is applied, the key is deleted, the caller is suspended, and attempt 2 arrives after the shard has dropped that ID and that delete.
In Y, attempt 1 has met a dead gateway, and attempt 2 arrives at once, for a key that has never existed. The request and the shard's state are equal, and Y must succeed.
Only a state that grows with every write tells them apart: 4 bytes for each, which is 62 GB a day at the peak, before replication. `TestKnownBugLateRetryOnABusyShardIsANewCall` shows X.
