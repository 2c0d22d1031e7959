# A demotion never ended under a control leader of version 2.1

- **Found by** a tester, a model.
- **Showed as:** an upgraded leader demoted a flapping node, and was rolled back. The node was still not ready 100 s later.
- **Cause:** version 2.1 drops the field, so it sends no changed record, and upgraded nodes keep their cached one.
- **Fix:** below level 3, a leader's response says that it judges nodes. After a response without that, a node drops the demotions from its map.
- **Rejected:** telling the leader's release by its deltas, because it may send none.
- **Cost:** a leader of version 3 lacks the flag too, so its demotions are dropped while the cluster is still at level 2.
- **Test:** `TestDemotionEndsUnderALeaderThatJudgesNoNode`.
