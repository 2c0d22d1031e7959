# A cold start from outdated maps reopened a grace time

- **Found by** a model that read the code of [the earlier fix](grace-time-reopens.md). The simulation confirmed it with eight nodes.
- **Showed as:** three nodes missed one cold start, and were the first in the next, with clocks set back. Zarr's metadata could then be overwritten under a locked retention, after its grace time.
- **Cause:** their old map led them to the epoch that the cluster had already used. The other nodes found running peers, and so began no epoch.
- **Fix (level 4):** a node reports whether its map lacks its epoch. A starting node ignores such a peer if its own map already has that epoch or a later one, and so begins the next.
- **Rejected (not built):** keeping that flag for a round after the map has arrived. A single restart just after a cold start would then end the grace times.
- **Not covered (read, not run):** the outdated nodes get the new map before the first round of every other node. Or one of them leads the key's shard before its own next round, which is up to 5 s later.
  To close both, an epoch needs the identity of its run.
- **Cost:** one optional field in the clock's response. A node that restarts while all its reachable peers still lack the record of a cold start ends the running grace times.
- **Test:** `TestColdStartFromOutdatedMapsReopensNoGraceTime`. It passed on 30 seeds.
