# After the replacement of a dead node, no rebalance restored rack redundancy

- **Found by** the tester of the rack fixes, a model, on processes. It was no regression.
- **How it showed:** In racks of 3, 3, 2 and 2, a node was added for a dead one, which was removed after some puts. `rebalance` found no work, and without one rack 16 of 80 sampled tiles were unreadable. `status` made no wrong claim.
- **Cause:** The lost node counts for the geometry, so eleven members wrote 7+2, which four racks cannot hold within the limit. A rebalance rewrote only narrower stripes.
- **Fix:** A requested rebalance also rewrites a stripe that is wider than a new one, if only the new one survives the loss of a rack. The result is not wider, so it ends.
- **Test:** `TestStripeThatIsTooWideForTheRacksIsRewritten`. The tester's script then had 0 of 80 unreadable, in one run.
- **Cost:** Those stripes are written again. The automatic rack repair only moves chunks, so the operator must run `rebalance`.
