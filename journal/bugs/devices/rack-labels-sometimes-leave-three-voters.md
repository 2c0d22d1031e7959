# `status` showed "or any one rack" while three voters could share a rack

- **Found by:** the maintenance tester's case, a model's, which labels ten nodes in racks of 3, 3, 2 and 2 and then removes a dead eleventh. The lead repeated it.
- **Showed as:** `status` showed "or any one rack". `check-stop --rack` then refused, because a shard had, or could get, three voters there. Without that rack, 1 of 48 tiles was unreadable.
  Of four traced runs, three had the refusal and one the unreadable tile.
- **Not the cause:** a placement that was stuck. `check-stop --wait` waits only for the health, so it had refused at once. The ring was separated, and the removal had just given two shards new homes.

| Cause | Fix | Test |
|---|---|---|
| `status` judged only the present voters and segments. | It also needs what `check-stop` needs, for the worst rack: the planned voters, the next stripe, moves, open writes and no drain. | `TestStatusClaimsRackRedundancyOnlyIfCheckStopAgrees`, `TestRackLossIsSurvivedOnlyByAllData` |
| A move between two placements within the rack limit added its nodes in ring order, so a step could exceed it. | `stepPlacement` prefers a node that keeps the limit. One always exists. | `TestMovesKeepTheRackLimit` |
| Swaps stopped at a local minimum, also after an interleave. Racks such as 5, 3, 3 and 2 then kept three voters of a shard for good. | `assignSeparatedPositions` constructs an order, for all separable sizes. | `TestRacksOfTheLargestSeparableSizeAreSeparated` |
| A swap of nodes with equal ring positions changed nothing, and the order was cached as settled. | The swapped ring is sorted again and compared. | `TestNodesWithEqualPositionsAreSeparated` |

The fixer, a model, found the last two by a random search of the planner, not on processes. After the fix, none of its 120,488 separable states kept a crowded rack.

- **Failed attempt:** without the reported voters in the planned count, 1 of 12 runs still had the refusal after the claim. The map of a status can be one step older than the control leader's
  (`TestPlannedVotersIncludeAVoterThatIsBeingReplaced`).
- **Cost:** with a rack of three or more nodes, the claim and `cluster_survives_rack_loss` are off during a drain and some replica moves, while nodes from 90% full lift the rack limit,
  and while an earlier release leads a group. Each status makes the control leader plan once: about 16 ms for `check-stop`'s equivalent at 600 nodes. Two reports have a new optional field.
