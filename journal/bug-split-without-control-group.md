# Half a shard was unavailable after a handoff without the control group

- **Found by:** the history tester, a model.
- **How it showed:** the control group lost its quorum during the copy of a split, and the upper half of the keys failed until it returned.
- **Cause:** the parent committed the handoff although no map could name the children.
- **Fix:** partial. The parent checks the control group before the copy and before the handoff. A loss of the quorum between that check and the publication still has the effect. Clients could route to an activated pending child, but purges, legal holds and bucket fences enumerate the published shards, so that needs a design of its own. It was not tried.
- **Test:** `TestControlOutageDuringTheCopyOfASplit`. `TestControlOutageAfterTheHandoffOfASplit` is expected to fail.
- **Cost:** two reads of the map for each split. The copy is repeated after an outage.
