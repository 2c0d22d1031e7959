# `recover` adopted a long-stopped node's map, and freed sealed tiles

- **Found by:** the recovery tester, a model.
- **Showed as:** one node was stopped, the cluster grew from 5 to 14 nodes, and the running ones lost their SSDs. 12,000 of 13,500 tiles were gone.
- **Cause:** only the nodes of the surviving map were searched, and a checkpoint that lacked chunks counted as none.
- **Fix:** empty nodes give their address to their seeds, and the search follows the map, `--nodes`, the seeds and those addresses. The checkpointed map is read
  whenever the control group is lost. The command refuses if a chunk's position proves that nodes are unknown. It refuses a shard if more than two nodes are
  unsearched, and the disks have a newer incomplete checkpoint, or a segment of a later term than the source; and always if most nodes are unsearched.
- **Test:** `TestRecoverySearchesNodesThatTheSurvivingMapLacks`.
- **Cost:** with three or more destroyed machines, the operator may have to start replacements first.
- **Tried in vain:** refusing only for an undecodable head. A small head has three or four chunks, and all were on the stopped nodes.
- **Limit:** with more than two nodes unsearched, a newer checkpoint of the same term can stay unnoticed. See [the later fix](recovery-misses-hidden-checkpoint.md).
