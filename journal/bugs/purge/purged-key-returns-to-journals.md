# Nodes wrote a purged key to the journals again

- **Found by:** a tester (a model), with `protection/purged_key_returns_to_journals`. A late removal from the catalog was seen once.
- **Cause:** the collector of pieces and the catalog's cleanup keep names in memory, and later logged deletes of them although nothing was left to delete.
- **Fix:** a cleanup logs only what it has just found stored. `freeGarbage` lists the pieces first, the collector closes only an open upload, and the catalog's leader drops the removal of an absent record.
- **Left:** a collector that stalls between its listing and its write for the whole of a purge, on a node that still answers that purge. Waiting for running frees was rejected: freeing an unrelated object of 1 TiB would make purges pending.
- **Cost:** one listing and one read for each freed upload, in place of one delete.
- **Test:** `TestNoNodeWritesAPurgedKeyAgain`, which failed at its first seed.
