# From 85% full, each overwrite of one small tile forced a checkpoint

- **Found by:** the second tester of the overwrite fixes, a model.
- **Showed as:** on five processes that were 90% full, one overwrite of 1 KB a second wrote 35x, in two runs. Version 2 wrote 4x.
- **Cause:** since the second fix of `bugs/space/staged-tile-loses-sealed-content.md`, early seals also run on nearly full disks. Each overwrite emptied the stripe of the previous one, and that free started a run, which sealed the tile again.
- **Fix:** until the cluster is full, under 256 KiB of overwritten tiles wait for the next regular run.
- **Test:** `TestOverwritesOfOneKeyOnNearlyFullDisksStayWithinTheAmplificationLimit`.
- **Cost:** those frees, and that of a large object which the same shard overwrites meanwhile, wait as they do below 85%.
