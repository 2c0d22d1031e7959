# Overwritten segments waited for a checkpoint that the budget could not pay for

- **Found by:** the second tester of the recovery fixes, a model.
- **Showed as:** a slide of 10,000 tiles of 200 bytes with keys of 108 bytes was uploaded ten times. 2 T later, 37 MB were stored for 3.2 MB of live tiles, with health `ok`. Version 2 stored 5.7 MB.
- **Cause:** since the fix of `bugs/checkpoints/overwrite-frees-checkpointed-segments.md`, these frees wait for the next run, and that run waited for the allowance without limit.
- **First fix, undone:** after T/2 these frees went ahead without a run. A restore then had neither content of those tiles.
- **Fix:** once the allowance has delayed the run for T/2, it is written anyway. Overwritten content is never freed before it. After a split, the rule of `bugs/checkpoints/free-after-split-forces-checkpoints.md` applies.
- **Test:** `TestOverwrittenSegmentsAreFreedByOneRunOverTheBudget`, `TestOverwrittenTileOutlivesEverySSDWhileCheckpointsLag`. `TestOverwrittenSegmentsAreFreedWhileCheckpointsLag` keeps its limit of 2.0x, and is expected to fail with 2.003x.
- **Cost:** overwrites of tiles that are smaller than their keys can exceed 2.0x (`TestCheckpointOfOverwrittenTinyTilesStaysWithinTheAmplificationLimit`, expected to fail). The content, the reclaim bound and 2.0x exclude each other there, and the content comes first.
