# A full SSD was not reported while only reads ran, and its node then hung at its start without a message

- **Found by** the storage tester, a model.
- **Showed** after another program had filled one SSD of 12: `status` had `ok`, 2 survivable failures and no warning, and `check-stop` approved two other nodes.
  After a crash of all nodes, of which those two stayed down, 4 of 8 sampled tiles were unreadable until space was freed. The node logged nothing.
- **Cause:** only the journal queried the free space, an idle journal does not, and the node's report had no such field. The open of the index waited for space silently.
- **Fix:** each report queries the file system. A nearly full SSD gives a warning. One with under two journal extents or 16 inodes is full: it also lowers the
  survivable failures, `check-stop` refuses its node, and counts it as failed for the others. The health is unchanged. The open of the index logs its wait.
- **Tests:** `TestFullSSDCountsAsAFailure`, `TestSSDFillFollowsTheFileSystemWhileTheJournalIsIdle`, `TestMinFreeSizePredictsANearlyFullDisk`, `TestOpenLogsItsWaitForSpace`.
  The simulation's nodes do not make the query, so only the tester's script, which mounts a small file system, covers the whole path.
- **Cost:** one `statfs` for each report. The limit is cautious: a node with little in its journal started with 200 KiB free.

## The start itself

- **Cause:** Pebble writes a manifest at each open, and waits for the space.
- **Fix:** `start-reserve/` has 32 files with 1/256 of `journal_size`, at least 1 MiB. A start that finds less free space, or no inodes, releases files first.
- **Run:** five processes on file systems without any free byte, and then without any inode. d058243f served nothing after a restart. The fix served reads and deletes after each of three restarts, which took 70 to 80 KiB each.
- **What failed first:** with free bytes but no inodes, the node created the reserve again at once. It now needs 256 free inodes for that.
- **A tester, a model, showed that it lasted for one start** under puts, because the node's own index took the rest. A start now releases a quarter, and more only while it has not finished and the space is gone again.
- **Test:** `TestStartReserveReleasesOnlyWhatAStartNeeds`. The whole path needs a mount, so only the run covers it.
- **Cost:** that space, written once.
- **Still open:** about four starts spend the reserve, and a program that goes on writing takes the released space (`TestKnownBugFullFileSystemBlocksOpen`). An open without any write would need a read-only node. So `status` still counts a full SSD as a failure.
