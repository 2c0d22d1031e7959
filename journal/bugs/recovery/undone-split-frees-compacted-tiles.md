# A recovery that undid a split freed the stripes into which the child had compacted

- **Found by** the operator tester, a model, on real processes.
- **How it showed:** At level 1, a voter stopped, the shard split, both halves compacted, and all other SSDs were lost. `recover --yes` exited with 0, and 26 to 36% of the kept tiles were unreadable for good.
- **Cause:** The parent searched only its own chunks for moved tiles. The nodes freed those of the undone child as soon as the control group's recovery was reported.
- **Fix:** A chunk listing has the highest shard ID of each generation, from which the parent finds the undone shards: those that the map lacks, has as pending again, or has under a reused ID. It rewrites the tiles that it finds there by key and MD5. A node frees such a chunk only once every shard's leader confirms that its search has succeeded. Since the chunks now stay longer, a purge erases them too, or fails while they are kept.
- **Cost:** One new call between nodes and one listing field. The found tiles are written again, as repair. The chunks stay, and purges fail, while any shard has no leader or one of version 2, or a [search fails](adoption-gives-up.md) (as on full disks). After a recovery of the control group, each purge lists the slot tables once more.
- **Tests:** `TestRecoveryThatUndoesASplitFindsTheTilesThatTheChildHasCompacted`, which fails without either the search or the wait, and `TestUndoneShardsIncludePendingAndReusedIDs`.
- **Rejected:** Adopting the stripes, because the shard in a chunk's ID decides whether it is an orphan. Delaying the report until the search ends, because listings would then wait for every slot table rebuild.
- **Left:** The search has the limits of the adoption: it finds no large or multipart object, and no tile whose stripe is unreadable at that time.
