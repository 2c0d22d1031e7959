# Slow nodes

## Problem

A node with a tenth of a core, 5% loss, a flapping link or 10 Mbit/s raised the p99 of ten nodes 10 to 171 times, where a dead one costs nothing.
`status` named none of them. [The model of peer observations](node-health.md) knew only failures.

## Evidence

| Option | Verdict |
|---|---|
| Latency of real requests | Rejected on paper. It includes the disk queue of a popular slide, and ends when the node is demoted. |
| Gaps between Raft heartbeats | Rejected on paper. They cost nothing, but a busy connection repairs a loss within milliseconds, and ring neighbors share a switch. |
| Timing the existing probes, two a second | Rejected on paper: with 5% loss, one of ten is late, so a verdict would take minutes. |
| One-byte probes, only under load, at 2 or 10 rounds a second | Chosen. An idle cluster sends none (`TestIdleClusterSendsNoLatencyProbe`). |

A vote in which each observer compares its own p95 would, by calculation, demote a node in about 1% of all windows at a uniform late share of 2.5%. The rule therefore pools
the counts of all observers. In the model, eight uniform late shares from 0.5% to 100% demote no node in 10 node-hours each, at 5, 7 and 100 nodes.

Devices are timed by their own node, below the disk scheduler's queue, and compared with the median node.

## Reaction

- A slow node stays `up`. Repairing it would move terabytes for what is often a cable, and its data is still readable.
- One slow capacity disk makes readers decode around its whole node. Only the holder knows a chunk's disk, so the finer rule needs a new field in reads. It would save three quarters of those decodes.
- A rebuild takes a slow node before it exceeds a rack's quota. A slow link then delays the repair of those stripes; that was not measured.

## Wrong guesses

- "A demoted leader hands over, and that is enough." At 10 Mbit/s the verdict came after 2 s, but requests sat in socket buffers for 5 s more: 56 failed, and the longest took 5.7 s
  (0.4 of the peak share). With the reset of congested connections, none failed, and the longest took 3.6 s at the whole share.
- Activity of the Raft ticker as the sign of load: the upload sweeper reads shards of an idle cluster, so the probes never stopped in the simulation.
- A late probe raised the rate also without load, so on a busy machine the probes of an idle cluster sustained each other: 0.72 against 0.43 cores for 60 nodes.
- An early heartbeat after the third late probe showed no gain in four runs on a busy machine, and was not kept.
- A device's latency includes the wait for a processor. On a saturated machine, a control cluster demoted a node for an SSD of 13 ms against 1.6 ms. Late timers now veto that verdict;
  only the model has tested this. It was the only false verdict in 30 pairs of clusters.
- Dropping the demotion while the node is `down`: its observers then forgot their failed probes, and a flapping link never became `flapping`.
- The first evidence named the link for a starved processor, because the slow node's own heartbeat was older than the verdict. It is now replaced once, after 5 s.
- "The large probes find a flapping link." They leave every 4 s until one fails, and then every second, so an outage of 2 s in every 5 s fails one of them or none. The verdict needs five,
  and the node stayed `slow` for over 30 s with some schedules (seed 4 of `TestFlappingNodeIsNamedWithAnySchedule`). An outage that a latency probe finds now counts as a failed probe,
  but only for a peer that is demoted already, so that it cannot demote a healthy one. Seeds 1 to 24 pass.

## Results

`test/measure/slow_nodes.py --multiple 0.4 --seconds 15`, one run each on a shared machine. A cell has the ratios to the concurrent control of the put p99 and of the viewport p99.

| Fault | Alone | During a repair | Longest request, s | Named after, s |
|---|---|---|---|---|
| Dead | | 1.0; 1.3 | 0.4 | |
| A tenth of a core | 1.0; 1.4 | 0.9; 0.8, with a disturbed control | 0.8, 2.8 | 2, 4 |
| 5% loss | 1.1; 1.1 | 1.0; 1.3 | 0.3, 0.7 | 4, 5 |
| Flapping link | 1.0; 1.0 | 1.0; 1.4 | 0.7, 0.7 | 9 |
| 10 Mbit/s | 1.3; 1.2, at the whole share | 1.0; 1.1 | 3.6, 2.7 | 5, 4 |
| Slow SSD | 1.0; 1.1 | 1.0; 1.3 | 0.2, 0.3 | 3 |
| Slow hard disk | 1.2; 1.1 | 1.2; 1.4 | 0.1, 0.2 | 4 |

No request of these runs failed. One hot slide demoted none of ten nodes with a core each, at 106,000 GETs, 553,000 batched reads or 11,000 puts a second.

At the whole peak share (d0069705, without a repair, one run each, load average of 50 or more at the start):

| Fault | Put; viewport | Longest request, s | Failed |
|---|---|---|---|
| A tenth of a core | 1.1; 1.2 | 0.6 | 0 |
| 5% loss | 1.0; 1.3 | 1.0 | 0 |
| Flapping link | 0.9; 1.3 | 3.8 | 3,157, and 3,192 in the control: both stalled for seconds |
| 10 Mbit/s | 1.1; 1.3 | 3.6 | 0 |
| Slow SSD | 1.1; 1.7 | 0.5 | 0 |
| Slow hard disk | 0.6; 0.7, with a disturbed control | 0.6 | 0 |

### Repeated runs

docs/performance.md has the highest ratios of three runs for each fault, alone and during a repair (774f1207). Three faults shared each control. By the median of the windows, all 36 have a put p99 of 0.9 to 1.1x
and a viewport p99 of 0.9 to 1.5x. The controls had 14 to 20 ms and 32 to 50 ms. With 400 MiB, the repair may have covered only a part of the 10 s.

A first series at the whole peak share is void: four such clusters overloaded the 32 cores, and the controls failed 3,700 to 61,000 requests. In it, one healthy node was demoted for an SSD of 12.7 ms against 1.2 ms,
so the veto by late timers is not always enough on a saturated machine.

## Open

- Near saturation, verdicts can spread an overload: see [the runs on separate machines](../measurements/fleet-level-3.md#what-we-found).
- A flapping link was named after 13 s in one of six runs, which missed L7 for puts (397 ms against 18). The other five took 8 s, two outages. It probably needed a third.
- L7 at the whole peak share has only the single runs above.
- Until the verdict, requests to a node with a slow link or processor wait longer than the 1.5 s of a failover.
- A node that is faulty and also 1.5 times as busy as the median one is not demoted. Neither is one whose delays stay below 32 ms.
- If all nodes are overloaded, a slow one stands out later. On a machine on which the control's p99 exceeded 1 s, the verdict took 7 s, and 237 requests failed. In another such run,
  with an unmerged build, `status` named a 10 Mbit/s link after 13 s, and 1,373 failed. The thresholds of 1 s and 2 s were added for that, without a measurement.
- `check-stop` approves a stop that makes a slow node necessary. No data is at risk, but requests then wait for it.
- The fault harness has the slow processor and devices. Its network faults need root, so they are only in `test/measure/slow_nodes.py` and the simulation.
- The probes' CPU under load, and the Go client's stalls, were not measured.
