# Listings of an unavailable shard refused those of healthy shards

- **Found by:** the tester of the gateway's fixes, a model, by reading. Another reproduced it.
- **How it showed:** with three of nine nodes down and 48 callers listing a slide without a quorum, a healthy slide's listing got 503 after 5 s, and then took 1.4 s each time.
- **Cause:** each listing reserved 32 MiB of the gateway's 512 MiB before it waited for its shard. The archive of a prefix did the same with the memory for bodies.
- **Fix:** beyond three quarters of that memory, a listing of any kind, or the lookup of a batch read, first asks for one key without a reservation. Then 0 of 73 healthy listings took over 0.5 s.
- **Test:** `TestRequestsToAnUnavailableShardLeaveMemoryForOthers`. The store of `TestListingsAndLookupsReserveMemoryFirst` now lets a call pass that needs no reservation.
- **Cost:** from the 13th concurrent full listing of a gateway on, or about the 9th prefix archive, one more round trip.
- **Later keys of a batch read.** With 48 batch reads whose last key was unavailable, a healthy listing still got 503 after 5 s. The lookup now first asks for one key of each shard, for up to 128 shards,
  and holds 32 KiB for each (`TestLaterKeysOfABatchReadInAnUnavailableShardLeaveMemoryForOthers`).
- **What no probe reaches:** a listing whose unavailable shard comes after its first key, and a batch read whose one comes after 128 others. A read that has memory of the last quarter now gets 0.5 s.
  It then releases that memory, and starts again once the other three quarters have room. Tests: `TestLaterKeysOfAListingInAnUnavailableShardLeaveMemoryForOthers`, `TestBatchReadsOfManyShardsLeaveMemoryForOthers`.
  Their store now ends a wait with its context, as the real client does. Cost, by calculation: if over 12 full listings of a gateway each take longer than that, four of its 16 reservations do work that is repeated.
