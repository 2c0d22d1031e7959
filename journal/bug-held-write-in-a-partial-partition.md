# Two held writes undid later ones during a partial partition (open)

- **Found by:** the history tester's checker, a model's, when the lead repeated it on 2110bb4 at a load average of 60 to 180.
- **Showed as:** 2 violations among 3,157 writes that were abandoned behind a proxy, which hid the close and held them for over 2.5 s. Both had a signature in their headers.
  - A self-copy was sent at 85.53 s and given up at 85.67 s. A put of its key succeeded at 86.35 s. A read at 94.24 s had that put's content with the self-copy's metadata.
  - A DeleteObjects was sent at 87.76 s and given up at 87.86 s. A self-copy of its key succeeded at 87.94 s. A read at 93.96 s found no tile.
- **Circumstances:** all six nodes had just been restarted. By the workload's timing, both writes were released at about 93 s, while their gateways, nodes 1 and 6, were cut off from nodes 2 and 3 for 1.35 s.
- **Cause:** unknown. Reading `correctSignatureAge` and the history queries showed none. A suspect is time in transit to the leader, which `Timing.Age` lacks. The checker itself was not ruled out.
- **Repetition:** three runs of 60 s with only this workload, partial partitions and restarts of all nodes had no violation in 57,846 key operations. On 05024d1 such runs have 11 to 26, presumably from
  [a bug that is fixed](bug-head-without-body-undoes-delete.md), so it is not known whether this one is new.
- **Fix and test:** none. It was found too late.
