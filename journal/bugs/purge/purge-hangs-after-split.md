# A purge hung after a shard of tiny tiles had split

- **Found by:** the stress tester, a model.
- **Showed as:** a purge still ran after 120 s, while health was `ok`.
- **Cause:** the parent's new checkpoint waits for its children's first ones, which exceeded their allowance.
- **Fix:** `CheckpointRequest.isAwaited` exempts a run that a purge or a free waits for.
- **Test:** `TestPurgeEndsAfterASplitOfTinyTiles`. Without the exemption its purge fails after 2 minutes.
- **Cost:** such a run can exceed the write budget.
