# Listings of an unavailable shard refused those of healthy shards

- **Found by:** the tester of the gateway's fixes, a model, by reading. Another reproduced it.
- **How it showed:** with three of nine nodes down and 48 callers listing a slide without a quorum, a healthy slide's listing got 503 after 5 s, and then took 1.4 s each time.
- **Cause:** each listing reserved 32 MiB of the gateway's 512 MiB before it waited for its shard.
- **Fix:** beyond three quarters of that memory, a listing first lists one key without a reservation. Then 0 of 73 healthy listings took over 0.5 s.
- **Test:** `TestListingsOfAnUnavailableShardLeaveMemoryForOthers`. The store of `TestListingsAndLookupsReserveMemoryFirst` now lets a listing pass that needs no reservation.
- **Cost:** from the 13th concurrent full listing of a gateway on, one more round trip.
- **Not covered:** a page that reaches the unavailable shard only after its first keys, listings of uploads, and the lookups of batch reads.
