# A node without a working capacity disk counted as usable, or as full (B15)

- **Found by** the storage tester and the maintenance tester, both models.
- **Symptom.** Without a spare node, the chunks of its failed disks were never rebuilt. In an empty five-node cluster, one offline disk gave "cluster is full".
- **Cause.** `isWiderThanCluster` and `ChooseGeometry` each had their own definition of a usable node, and neither looked at its disks.
- **Fix.** Both use `Node.CanStoreChunks`.
- **Tests.** `TestStripesNarrowAroundANodeWithoutDisks`, `TestNodeWithoutDisksDoesNotMakeTheClusterFull`.
- **Cost.** Without a spare node, stripes begin to narrow as soon as a node has no disk in service, even if one returns soon.
