# Supported releases, and the raise from level 1

## Problem

Version 2.1 (6ff2f6d9) ran beside versions 1 (ae6918f) and 2 (d40f0dd), at two feature levels. The design review counted 57 level
checks in 45 files. Level 3 would have multiplied them, just before the write path and the index are redesigned.

## Decision

A node never runs at level 1, and runs only beside version 2.1 at level 2. All readers stay.

- `state.apply` reads a map of level 1 as level 2. Each node pins level 2 before it opens its journal, and the control leader commits the level.
- Below level 3, a starting node probes all others, and exits if one is unsupported. It has pinned nothing yet, so its old binary still starts.
- Below level 3, each node also probes a random one every 2 s, and pushes an empty delta of level 3 to an unsupported one. Version 2 exits at that.
- Version 1 ignores such a delta and cannot be stopped. Its acceptor closes a connection that offers protocol version 2, which versions 2 and 2.1 accept. So
  this release offers 2, and no vote, entry or request reaches version 1.

## Options

| Option | Why not |
|---|---|
| A barrier: at level 1, wait until every node answers with this release | One dead machine would keep the data from opening, and a forced recovery could not start. |
| Raise without any check | An upgrade that skips a release would send level 2 entries to version 1. |
| Raise the version of replication batches | Version 2.1 requires equality. |
| Delete the lockout of version 1, as the review proposed | Its gateway would serve with revoked credentials indefinitely. It stays, as the refusal. |
| Tell version 2 from 2.1 in the handshake | They are identical there. `continues_stale_logs` in the membership probe differs. |

Version 1 gives no reason when it closes a connection. The dialer names it only after three handshakes: 2 fails, 1 succeeds, 2 fails again.
With two, one lost connection would have stopped a starting node.

## Forced recovery

A recovery used to raise the level to 2. Raising it to 3 would stop every node of version 2.1, and end the rollback just when an operator may need it.
Never raising it is wrong too: the map's checkpoint can precede a finalization whose formats are already in the shards' checkpoints.

Every node pins a level before it is committed. So an SSD with replicas and no pin, or a running node of version 2.1, shows that there was no finalization.
A recovery of the control group raises the level only without such evidence. An old copy of an SSD is false evidence. The level then stays at 2, this release
still reads everything, and `upgrade finalize` repairs it.

## Checks

With the real binaries, six nodes, one run each. `test/upgrade` builds only version 2.1, so CI has simulated peers for these.

| Old cluster | One node upgraded | Old node starts after a cold start |
|---|---|---|
| Version 1 | Exits; rolled back, health ok | Runs, not ready, logged as refused |
| Version 2 | The same | Exits after 1.4 s |
| Version 2.1 at level 1 | The same | Pins level 2 and serves |

Each then finalized to level 3 with health ok.

Five nodes, two of them of version 2.1, lost three SSDs in one run and all five in another. `recover` kept level 2. After a rollback of all nodes, version 2.1
exported all 3,000 tiles unchanged.

`test/upgrade --nodes 8 --seed 3 --duration 2m` at 910bfbcb, RAM-backed on a shared machine, had no violation in 1.9 million operations, and no error in
32 upgrades and 24 rollbacks of a node. One pause of two nodes stalled a read for 1.66 s.

## What failed

- Six recovery scenarios used level 1 only to have no checkpoint. Rejecting checkpoint writes instead kept a scenario's segments from being freed, so
  its search for moved tiles never started. Most now hide checkpoints from the listings. With adoption disabled, eight of those tests fail.
- Two idle goroutines at each start redrew every schedule, and three unrelated tests failed: `TestSplitDoesNotStayPendingOnFullJournals`,
  `TestPurgeThatKeepsFailingReturnsItsError` (1 of 20 seeds) and `TestFullClusterRecoversFromLostDisks`. The goroutines now start only below level 3.
  That restores the schedules and does not fix those races.
- The first version of the recovery rule was not applied after the loss of all SSDs, the one case that needs it. Its test found that.
