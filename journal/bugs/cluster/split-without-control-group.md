# Half a shard was unavailable after a handoff without the control group

- **Found by:** the history tester, a model.
- **How it showed:** the control group lost its quorum during the copy of a split, and the upper half of the keys failed until it returned.
- **Cause:** the parent committed the handoff although no map could name the children.
- **Fix:** the parent checks the control group before the copy and before the handoff. If the quorum is lost between that check and the publication, the parent forwards gets and heads of the moved keys to the child.
- **Tests:** `TestControlOutageDuringTheCopyOfASplit`, `TestControlOutageAfterTheHandoffOfASplit`.
- **Cost:** two reads of the map for each split. The copy is repeated after an outage. While a split is pending, a batch read makes one request for each child.
- **Rejected:** routing clients to the pending child. Before its import, a child answers as an empty shard.
- **Open:** writes and listings of the moved keys (`TestKnownBugControlOutageAfterAHandoffRefusesWrites`). Purges, legal holds and bucket fences visit only published shards, and a child cannot tell
  a control group that is down from one that is cut off. It would acknowledge a delete under a new hold. Nor can the parent take the range back, because its request to publish may have committed.
  A fix needs parents that pass every fence on to their children, which those of earlier releases do not.
- **Failed attempt.** A parent whose publication failed announced its activated children to all nodes, and each agent laid them over its map (70 lines). In the outage test, a gateway's put of a moved key then succeeded.
  A Go client's did not, because it fetches maps by their version. A second test cut the leaders of the parent and the child from a running control group, set a legal hold, and let only the parent return.
  The hold was confirmed, and the child then **deleted a held tile**. Without the change, that delete is refused. The change was withdrawn.
- **What remains to build.** Clients send the fences, so the parent must pass them on, and must commit the published map's version in each child before it finishes. That adds steps to every split.
  A forced recovery would also need the checkpoints of a pending child. That is riskier than a refusal which needs three failed control nodes within the moment of a handoff.
