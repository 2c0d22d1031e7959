# Nodes that joined and never started stopped the cluster

- **Found by:** the testers of the recovery fixes, models, by reading.
- **How it showed:** in the simulation, six nodes joined five and failed before their first heartbeat. The five then refused every client: "the node cannot check for revoked credentials".
- **Cause:** the control leader took itself for a minority, in which it [renews no lease and declares no node lost](fenced-members-keep-serving.md).
- **Fix:** a silent node that is down, and of which the map has never had a heartbeat, does not count. `recover` uses the same function, and a map that is older than the leader's only has more such nodes.
- **Test:** `TestNodesThatNeverStartDoNotEndTheLeases`.
- **Cost:** none measured.
- **Not covered:** such a node [counts as a witness](lost-nodes-count-as-witnesses.md) until `node remove`.
