# The search after a recovery ended after five failures

- **Found by** the recovery tester, a model, on real processes, in two forms.
- **How it showed:** With one link of the leader cut for 25 s, 4,049 of 6,479 kept tiles were destroyed. After an undone split with four of six nodes up, 445 of 1,610 intact tiles
  stayed listed as unreadable when the others returned, and every purge failed until a restart.
- **Cause:** Five failures counted as a finished search. The leader then freed the orphans that it had not read, or never repeated the copy, which needs five nodes.
- **Fix:** Only a success ends the search. After five failures, attempts are 20 s apart, and a purge fails at once. `unreadable` refuses the shard until the success, so it lists no tile that the search would find. Both name the last failure.
  The shard's own dead segments are freed once they are searched, even if the copy from an undone shard fails, so that deletes can make room for that copy.
- **Rejected:** Releasing `unreadable` and splits after five failures. The operator deletes what is listed, and a child does not search its parent's orphans.
- **Tests:** `TestAdoptionKeepsOrphansUntilItSucceeds` (906 of 1,150 tiles lost without the fix) and `TestCopyFromAnUndoneShardResumesWhenNodesReturn` (49 of 100).
- **Cost:** While the fault lasts, the shard does not split, purge or list its unreadable tiles. `recover` still succeeds. Each failed copy scans the shard's index.
- **Left:** A node that answers a read with an error still counts as searched (`TestKnownBugRecoveryFromAStaleSurvivorLosesTilesOfUnreadableStripes`).
