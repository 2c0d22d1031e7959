# Any credential read all buckets and their rules through the Go client

- **Found by:** the access tester, a model.
- **How it showed:** `ListBuckets` with `create` or `monitor` returned every lifecycle prefix.
- **Cause:** Nodes sent clients the map with all buckets.
- **Fix:** A node removes the buckets outside the scope, and the rules unless the credential has `admin`. An administrator of a prefix keeps the lifecycle rules that can expire its keys, which an import needs. `monitor` and `audit` see no bucket, through S3 too.
- **Test:** `TestClientSeesOnlyBucketsAndRulesInScope` in `internal/testing/simtest`.
- **Cost:** An older Go client gets `ErrNoSuchBucket` in place of `ErrDenied` for another bucket. Shard boundaries stay in the map for routing, and can contain names.
