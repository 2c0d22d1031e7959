# After splits, compaction spent the reserve of a full cluster and freed nothing

- **Found by:** the stress tester, a model.
- **Showed as:** deleting 40% of a flat directory took the disks from 92% to 99.5% full, and writes never resumed.
- **Cause:** a shared segment is freed only once every shard has rewritten its part, and each shard chose other segments.
- **Fix:** from 85% full, the shard that sealed a segment asks the others for their live bytes (`MethodCompactShared`), chooses one stripe of survivors for all, and waits until each has rewritten its part.
- **Test:** `TestFullClusterReclaimsSegmentsThatShardsShare`, which stays 98% full without the fix.
- **Full file systems** needed [another fix](full-file-system-stops-only-some-shards.md).
- **Cost:** from 85% full, shared segments wait while one of their shards has no leader, or a leader of an earlier release.
