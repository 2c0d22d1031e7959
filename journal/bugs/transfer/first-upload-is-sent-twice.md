# A client's first upload to a shard crossed its link twice

- **Found by** a tester, a model: 1.9 times the payload at 40 Mbit/s. On 600 machines, 13% of an ingest's requests were sent twice.
- **Cause.** A new slide accepts only fences from after its leader's position in the catalog's log of deleted prefixes. A new leader has none, and got it only with the first put, whose fence it then rejected.
- **Fix.** Before its first large write to a leader, a client asks for a fence with `PrecedesUpload`. The leader first reads that position, without a log entry.
- **Test.** `TestFirstUploadOfATermIsSentOnce`: 2.01 times the contents before, and 1.005 after. The run on 600 machines was not repeated.
- **Cost.** One round trip and one call to the catalog for each client, shard and term. During an outage of the catalog that takes 250 ms.
- **Still sent twice.** The first upload after a delete of its own prefix, after a failover of the catalog, or to a bucket's further catalog shards. So is a gateway's, which only crosses the cluster's network.
- **Not chosen.** Reading the position at the start of each term would call every catalog shard from every leader. Comparing the ages of the two terms would let a clock decide about a deleted tile.
