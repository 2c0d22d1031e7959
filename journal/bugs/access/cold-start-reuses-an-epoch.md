# A cold start from outdated maps reopened a grace time

- **Found by** a model that read the code of [the earlier fix](grace-time-reopens.md). The simulation confirmed it with eight nodes.
- **Showed as:** three nodes missed one cold start, and were the first in the next, with clocks set back. Zarr's metadata could then be overwritten under a locked retention, after its grace time.
- **Cause:** their old map led them to the epoch that the cluster had already used. The other nodes found running peers, and so began no epoch.
- **First fix, now replaced:** a starting node ignored a peer whose map lacked its epoch. That left two races: the outdated nodes got the new map before the first round of every other node, or one of them led the key's shard before its next round.
  The first race reproduced in 6 of 6 seeds, once a node that ran for 200 ms had given them its map.
- **Fix (level 4):** an epoch from a cold start is provisional, and dates no grace time. A control leader with such an epoch commits a later one. Every other node takes an established epoch only from a running peer. Established samples replace provisional ones.
  So no epoch that dates a key survives a shutdown of all nodes, whatever maps they have. That closes the second race too.
- **Rejected (not built):** a random ID of the run, spread by the rounds. A round ends with its first few answers, so it could end grace times minutes after the start.
- **Cost:** after a cold start, puts of Zarr's metadata under a retention wait for the control leader and one more round, or get 503. Until then a node samples every second, and waits up to 1 s for a silent peer.
  In three cold starts of 12 processes, those puts took at most 0.1 s longer than others. New keys had their grace time, and earlier ones had none.
- **Not covered (read):** three nodes whose maps have no verified time at all, since they were down from the cluster's first second on.
- **Test:** `TestColdStartFromOutdatedMapsReopensNoGraceTime`. It also requires that no outdated node ever reads an epoch time of the earlier run, and that a new key gets its grace time.
