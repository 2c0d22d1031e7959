# The repair of a replaced disk did not finish in a full cluster

- **Found by** the stability fixer, a model, in the simulation, on adding disk loss to the faults of a full cluster (T10). It was not tried on processes.
- **How it showed:** In 2 of 25 seeds, some segments stayed degraded after a wiped disk had returned. `health` said so.
- **Cause:** Checkpoints and compaction may fill a disk further than the 97.5% at which repair stops, so a replacement of the same size cannot take all its chunks.
- **Fix:** A chunk that returns to its own node may use the whole disk (`WriteReserved`, a new request; a node of an earlier release keeps its limit).
  A node that is smaller than half of the stripe's other nodes is excepted: it may have lost a disk, and its repair would take compaction's space and still not end.
  If the stripe's other nodes are 85% full, a repair prefers the chunk's own node. Otherwise one of two replaced disks filled with the chunks of the other (seed 20).
- **Tests:** `TestReplacedDiskOfAFullClusterIsRepaired` and `TestRepairLeavesTheReserveOfANodeThatHasLostCapacity`. `TestFullClusterRecoversFromLostDisks` now requires the repair before the deletes.
- **Cost:** A chunk that needs the reserve is sent twice.
- **Not covered:** The smallest nodes of an uneven cluster stop at 97.5%, and a repair leaves its share of a file system free.

## The replacements filled before their repair had ended

- **Found by** seed 6 of that test, after other changes had given it a new schedule. Two replaced disks were 99% and 100% full, the other four nodes 91 to 95%, and six segments stayed degraded.
- **Cause:** the nodes with space could not take those chunks. Probably a purge and the seals had preferred the empty disks.
- **Fix:** while a repair lacks a node, its shard moves chunks of other stripes off the full node (`jobs/repair_space.go`), as a rebalance does.
- **Cost:** one scan of the shard's segments for each move. The moves count as `rebalance`.
- **Not covered:** a shard that has no chunk to move. Only that seed tests the fix, and a new schedule may not.

## Failed attempts for the smallest node

In `TestKnownBugReplacedDiskOfTheSmallestNodeIsNotRepaired`, each of the other four nodes ends with 4.9 MiB, and the smallest has a disk of 4 MiB. The reserve level is thus not the only cause.
Neither change below altered the result, and both were dropped:

- Comparing the target's capacity with the used bytes of the stripe's other nodes, in place of their capacity.
- Starting no compaction while chunks are lost and a free waits for a failing checkpoint.
