# Records of uploads and self-copies evaded a quota

- **Found by** a tester, a model. A site over its quota put 256 MiB into `BUCKET/::uploads` with the Go client, and replaced metadata 100 times.
- **Cause.** `checkQuota` saw only puts, exempted the records of uploads and parts, and judged a batch by its first key. A record could be as large as a tile, and no quota counts it.
- **Fix.** Over the quota, a leader refuses every put and every change of attributes, except the renewal of an upload. A record with content is invalid.
- **Cost.** `CreateMultipartUpload` and a change of metadata now get 403 over the quota.
- **Not covered.** Below its quota, a bucket's empty records and the versions that a change of metadata leaves do not count toward its tile limit.
- **Test.** `TestQuotaStopsEveryWriteThatStoresAnything`.
