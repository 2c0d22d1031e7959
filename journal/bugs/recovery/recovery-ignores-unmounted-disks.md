# `recover` took an unmounted disk for an empty one

- **Found by:** the operator tester, a model.
- **Showed as:** the plan chose an earlier checkpoint without a warning, and 400 of 400 later tiles were freed.
- **Cause:** a missing capacity file counted as searched, and unsearched nodes mattered only if no checkpoint was found.
- **Fix:** such a node counts as unsearched, unless it has no label at all and may format. The rules of bugs/recovery/recovery-from-stale-map.md then apply, to the map too.
- **Test:** `TestRecoveryRefusesWhileMostNodesLackADisk`.
- **Cost:** a disk that is gone must be removed from the configuration if most nodes have one.
