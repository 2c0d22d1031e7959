# The status page advised deletes that free nothing

- **Found by:** a tester, which is a model, that used the page in a browser.
- **How it showed:** on a cluster that retained tiles had filled, the page had no retained bytes, advised "delete tiles", and ranked the buckets by their live bytes.
  It showed no quota and no legal hold, forecast time left while puts were refused, and counted removed nodes. `status --json` had no `fill_percent` for the cluster, which the manual names.
- **Cause:** the advice was a constant in five places, from before undelete periods. The forecast used only the fill level, but a shard can be full at any level.
- **Fix:** `formatSpaceRemedies` derives all advice from the buckets' undelete periods and locks. Buckets are ranked by what counts toward a quota, and show their quota and protection, in the text too.
  Refused writes replace the forecast, and `days_until_full` is 0 while a shard is full.
- **Not covered:** legal holds are one count, because the map that `status` fetches does not list them. The advice does not consider holds and retentions, whose refusals name themselves.
  Retained large objects are in a bucket's total bytes and in "Open uploads", not in the retained bytes.
- **Cost:** none. No request between nodes has changed.
- **Tests:** `TestEveryAdviceOnSpaceNamesOnlyActionsThatFreeSome`, `TestBucketsAreRankedWithTheirRetainedTiles`, `TestNoTimeIsLeftWhileWritesAreRefused`, `TestPageDoesNotCountRemovedNodes`,
  and in Chromium `TestStatusPageOfAClusterThatRetainedTilesFill`.
