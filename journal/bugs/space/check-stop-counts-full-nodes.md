# `check-stop` and `node drain` counted full nodes as destinations of a seal

- **Found by** the storage tester, a model. The drain was its lead.
- **Showed:** one of seven nodes had a full file system, or a small disk at 88%. `status` had no warning, `check-stop` approved two other nodes, and puts then got 503.
- **Cause:** both guards used `CountStorageNodes`, which ignores space.
- **Fix:** `check-stop` needs five remaining nodes under 85% (95% if fewer than five are under 85% before the stop) whose file systems are not full. A drain is refused for one of the last five nodes under 95%. `status` warns of full file systems.
- **Failed attempt:** a limit of 95% alone still approved the stop beside the small disk.
- **Tests:** `TestCheckStopCountsOnlyNodesWithSpace`, `TestDrainLeavesEnoughNodesWithSpace`. Both stops are refused on real processes; the drain was not run there.
- **Cost:** such a stop of several nodes needs `--allow-staging-only`.
- **Remains:** a full file system is known only for 30 s after a write to it. The verdict does not know how much will be written: in 3 of 4 reruns the 4 MiB disk was at 79%, the stop was approved, and the disk filled 500 to 650 puts later (`TestKnownBugCheckStopApprovesAStopThatFillsASmallDisk`). The rule has [changed since](../cluster/check-stop-refuses-after-adding-nodes.md).

## The small disk (O18)

A percentage says nothing about a small disk. `checkSealBytes` now also computes how many bytes each chunk of a 3+2 stripe can take without the stopped nodes, under the rack limit.
It requires a tenth of the median node, or 256 GiB, or half of what there was before the stop. That also refuses the stop of [a full file system's neighbour](full-file-systems-of-a-rack-stop-seals.md).

- **Tests:** `TestCheckStopRefusesAStopThatWouldFillASmallDisk` replaces the expected failure, with the capacities in the map where that had them in a report. `TestCheckStopKeepsANodeWithSpaceInEachNeededRack`.
- **What no verdict can do:** it does not know the length of the stop or the load, and enough of both fill any disk. The runbook states the space that it checks.
