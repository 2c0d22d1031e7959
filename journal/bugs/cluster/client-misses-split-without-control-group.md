# Without the control group, a Go client could not follow an earlier split

- **Found by:** the history tester, a model.
- **How it showed:** reads of moved keys failed for about 30 s, while gateways served them.
- **Cause:** after "wrong shard", the client asked only for a linearizable map.
- **Fix:** it first asks a node for its cached map.
- **Test:** `TestClientFollowsASplitWithoutTheControlGroup`.
- **Cost:** one more request if that node is behind.
