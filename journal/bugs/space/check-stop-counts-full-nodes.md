# `check-stop` and `node drain` counted full nodes as destinations of a seal

- **Found by** the storage tester, a model. The drain was its lead.
- **Showed:** one of seven nodes had a full file system, or a small disk at 88%. `status` had no warning, `check-stop` approved two other nodes, and puts then got 503.
- **Cause:** both guards used `CountStorageNodes`, which ignores space.
- **Fix:** `check-stop` needs five remaining nodes under 85% (95% if fewer than five are under 85% before the stop) whose file systems are not full. A drain is refused for one of the last five nodes under 95%. `status` warns of full file systems.
- **Failed attempt:** a limit of 95% alone still approved the stop beside the small disk.
- **Tests:** `TestCheckStopCountsOnlyNodesWithSpace`, `TestDrainLeavesEnoughNodesWithSpace`. Both stops are refused on real processes; the drain was not run there.
- **Cost:** such a stop of several nodes needs `--allow-staging-only`.
- **Remains:** a full file system is known only for 30 s after a write to it. The verdict does not know how much will be written: in 3 of 4 reruns the 4 MiB disk was at 79%, the stop was approved, and the disk filled 500 to 650 puts later (`TestKnownBugCheckStopApprovesAStopThatFillsASmallDisk`). The rule has [changed since](../cluster/check-stop-refuses-after-adding-nodes.md).
