# Without the control group, a leader with a stale map did not serve (row 35)

- **Found by:** the developers of the cached map and of bucket deletion, models.
- **How it showed:** a node with a damaged cached map led its shards and answered nothing. A leader that had missed a bucket's deletion refused puts to all buckets.
- **Cause:** replication did not know that a node with a provisional map has no handlers. A leader below its shard's minimum map version asked only the control group.
- **Fix:** a node with a provisional map hands over and declines leadership, as a stopping one does. It still campaigns, because its log may be the only one that can win.
  A new leader that is behind fetches the maps of the witnesses and of its shard's nodes. Any node's map is committed, and the check of the version is unchanged.
- **Tests:** `TestLeaderWithAProvisionalMapHandsOver`, `TestLeaderBehindABucketFenceFetchesTheMapFromAPeer`.
- **Cost:** up to 20 small requests a second for each shard whose leader is behind.
- **Not covered:** if no such node has that version, writes are still refused. The log has only the version, so the missed change may be a legal hold or the deletion of any bucket.
