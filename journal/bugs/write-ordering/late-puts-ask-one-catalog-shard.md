# Late puts all asked one catalog shard

**Found by** a model's run of 35b706de on 600 machines. At the whole peak, 469 nodes refused writes, and 583 of 586 logged refusals named one catalog shard.

**Cause.** A put is late after 100 ms, and each late put asked the catalog whether a prefix delete had covered its key. A bucket's catalog starts in one shard.
So an overload sent the whole cluster's puts through one leader, which made them later.

**Fix.** A prefix delete visits every locality with a catalog record. `catalog.Registry` now keeps, in a table of 1,024 times, when it last fenced a locality or added its record.
If that and the start of the term precede the put's deadline, by two peers' clocks, no query is needed. The time of a fence is noted before the fence advances:
otherwise a put could get a newer fence, and pass the check before the note.

The other puts (to new slides, or those that have waited through an election) share one query in flight for each term and catalog shard. The suggestion was one for each
node. Routes and their failures are state of a term, so that would have needed a second set. A node leads about eight shards.

| In the simulation | Before | After |
|---|---|---|
| Queries for 200 late puts to existing slides | 200 | 0, also for 800 puts on 20 nodes |
| Queries for 400 late puts to 20 new slides | 804 | At most 80 |

**Cost.** 8 KiB for each leadership. A put that needs a query may wait for the one in flight. It was not run on many machines again.

**Left.** The first put of each slide still registers it in the catalog.

**Tests.** `simtest/catalog_query_test.go`. Its random test fails if fences are not noted.
