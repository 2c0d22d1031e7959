# `live_bytes` was negative after the period was set to 0

**Found by** a model tester.

**Cause.** `status` subtracts the whole size of a retained large object from the sum of all shards. Its pieces can be deleted before the next sweep removes its version.

**Fix.** While tiles are retained, `live_bytes` is at least the size of all buckets' objects. In that interval it can still omit open uploads.

**Test.** `TestRetainedObjectWithoutPiecesDoesNotLowerLiveBytes`.
