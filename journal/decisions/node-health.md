# Judging nodes by their peers

## Problem

A node's state came only from its own small, outgoing heartbeat (N2). With a wrong MTU the health was `ok`, `check-stop` approved two
other nodes, and 30% of GETs then failed. A firewalled node, and one that was down for 9 s of every 11 s, was never repaired.

## Evidence

| Option | Verdict |
|---|---|
| Failures of real chunk reads | An idle cluster has none. Only observers with failures would report, so two racks that are cut from each other would demote each other. |
| Probes of random nodes | A new TLS connection for each probe at 600 nodes |
| Probes of the 8 Raft peers | Without rack labels they are consecutive IDs, and share the switch whose uplink is at fault. |
| 8 fixed peers, spread over the ID order | Chosen. The model test demotes exactly the nodes behind a faulty uplink, up to a third of 600. |

Probes use the bulk connection, so a black hole does not block the connection of Raft messages. The cost of fixed peers: their connections stay
open, so a stateful firewall that drops only new ones went unnoticed at first. Every eighth probe, each probe after a failure and those of `check-stop` now dial.

## Verdict

The verdict is the existing `State`, plus a `Demotion` with the evidence. Nodes of 6ff2f6d9 thus repair and avoid an unreachable node without knowing why.
The new JSON fields are optional and not gated by the feature level, since the detector must work during the upgrade. An old leader drops them and sets the node up again;
`status` then runs the same `Survey` itself.

`State` says whether a node's data counts, and `Demotion` whether it is preferred. Keeping a working node `down` through its backoff was the first design. It would stop the seals
of five nodes, and `scheduleRepair` skips a segment that looks unreadable. So a node in its backoff is up, and stays lost only if at most one other node has failed.

## Wrong guesses

- Three failed probes of 32 as "flapping", from credible observers: uniform loss of 5% demoted one of five nodes within ten simulated minutes. With five failures,
  nine loss rates demote none in 20 node-hours each, at 5, 7 and 600 nodes.
- "The cluster is disturbed if most reported links fail": with 50% loss in the simulation, a node was still demoted after 165 s. A leader whose own commits stall
  discards all heartbeats, so it had no reports at all. An outage now counts only on positive evidence that most nodes work.
- Waiting 3 s before every verdict: a flapping control leader lost its leadership first, regained it, and started again.
- I expected the real MTU fault to end in a verdict. The node's heartbeats stopped arriving instead, and it was lost without evidence. `status` now also uses the node's own failed probes.
- "No verdict means no problem": the tester cut large messages between two halves. Nobody was credible, all reads failed, and the health was `ok`. `status` now reports failing links without assigning blame.
- Marking a node down disabled relayed reads of its chunks, so a demotion could make tiles unreadable (`TestChunksOfDemotedNodesAreReadIfNeeded`).

## For slow nodes and devices

See [Slow nodes](slow-nodes.md).
