# A recovery used an uncommitted checkpoint whose segments a full cluster had freed

- **Found by** the tester of bugs/checkpoints/full-cluster-waits-for-checkpoint.md, a model, from its fixer's hint. It was shown only in the simulation, and is in no release.
- **How it showed:** A leader was killed between the write and the commit of a checkpoint. Tiles were overwritten while checkpoints did not fit, and then all SSDs were lost.
  The tiles were unreadable, although the disks had both the committed checkpoint's content and the newest.
- **Cause:** The frees respected only the committed checkpoint, but a recovery uses the newest complete head. Its chunks stay for 12 s, or for as long as their node is off.
- **Fix:** Before such frees, and again after each refused head, the leader commits an empty run, whose head supersedes all others.
  If not even that fits, it lists the chunks of all nodes, and frees only if none has a later head.
- **Tests:** `TestFullClusterSupersedesAnUncommittedCheckpointBeforeItFrees`, `TestClusterWithoutRoomForAHeadKeepsTheSegmentsOfAnUncommittedCheckpoint`.
- **Cost:** 16 KiB for each refused head. Without room for that, those frees wait while a node or a disk is out of service.
