# A drain freed chunks that another shard still read (B4)

- **Found by** the maintenance tester and the storage tester, both models.
- **Symptom.** After a split, a drain of three nodes failed GETs with every node up. After `node undrain` the failures lasted, with `health` `ok`.
- **Cause.** `rebuildChunks` freed the old chunks at once. It relied on the borrowing shard to poll for layouts, which that shard does only while the node drains.
- **Fix.** Repairs, drains and rebalances share `freeReplacedChunks`, which frees only after `publishLayouts` has succeeded, at every feature level.
  Otherwise the node's orphan sweep asks again.
- **Test.** `TestDrainKeepsChunksUntilEveryShardHasTheNewLayout`.
- **Cost.** One request and one log entry in each borrower for every repaired shared segment. While a borrower's leader runs the first release, which has no
  such request, the replaced chunks stay.
