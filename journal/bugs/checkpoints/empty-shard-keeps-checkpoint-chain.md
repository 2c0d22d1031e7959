# A shard without tiles kept a short chain of checkpoints

- **Found by:** the lead, a model, when `TestSharedSegmentsAreReclaimed` failed in a full CI run.
- **Showed as:** 868 KiB of checkpoints stayed after every tile was deleted, which took the capacity files past the test's 1 MiB. Ten more runs passed, with 836 to 976 KiB allocated.
- **Cause:** `IsBaseDue` counted the base's 110 to 225 other records as current, although those of its segments were gone. So each shard kept four to seven runs. The smallest run had grown from 12 to 16 KiB.
- **Fix:** a base is due if the last one has tiles and the shard has none.
- **Test:** `TestBaseIsDueOnceAfterTheLastTileIsDeleted`. Eight runs of the unchanged scale test then passed, with at most 792 KiB at the first moment below its limit.
- **Cost:** one base in place of one run, within the checkpoint allowance.
