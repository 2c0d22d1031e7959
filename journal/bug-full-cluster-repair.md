# The repair of a replaced disk does not finish in a full cluster (open)

- **Found by** the stability fixer, a model, in the simulation, on adding disk loss to the faults of a full cluster (T10). It was not tried on processes.
- **How it showed:** In 2 of 25 seeds, some segments stayed degraded after a wiped disk had returned. `health` said so.
- **Cause:** Checkpoints and compaction may fill a disk further than the 97.5% at which repair stops, so a replacement of the same size cannot take all its chunks.
- **Fix:** None was tried. A repair into the last reserve would take the space that compaction and checkpoints need to free any.
- **Tests:** `TestReplacedDiskOfAFullClusterIsRepaired` is expected to fail. `TestFullClusterRecoversFromLostDisks` requires that no tile is lost, and that the repair finishes after deletes.
