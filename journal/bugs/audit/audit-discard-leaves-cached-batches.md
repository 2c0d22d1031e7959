# `audit --discard-unreadable` left batches that only a cache had

- **Found by** the operator tester, a model.
- **Symptom:** after three nodes lost their capacity disks, the command exited with 0 in 3 of 19 runs while `unreadable` still listed batches. The health stayed `unavailable`.
- **Cause:** the command skipped each batch that it could read. A leader that survives serves batches on missing chunks from its read cache, and repair, which reads without the cache, cannot move them.
- **Fix:** the command also takes the listing of `unreadable`, and has a node write each listed, readable batch again. That is a new request, which never writes a gap.
- **Test:** `TestAuditDiscardRewritesCachedBatches`. Without the rewrite, 12 of 12 batches stay.
- **Cost:** one `unreadable` listing, whose failure is now an error after the other batches are done. A rewrite needs a node of this version.
- **Not covered:** the cause was confirmed in simulation, not in the tester's stuck clusters.
