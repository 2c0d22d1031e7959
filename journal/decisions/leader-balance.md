# Bounds on leaderships, verdicts and map versions

## Problem

On 600 machines, 122 nodes were demoted, one node led 37 shards against a share of 8, and the map changed 389 times in five minutes. The control group and the change log had one leader, which changed five times in six seconds.

I first took demotions for the cause of the 37. They cannot be: a demoted node adds two shards to each of four peers, and only 17 were demoted then. The simulation showed another cause. A leader whose syncs lag for 0.5 s hands over and
declines leadership for 30 s. Under overload most nodes do, and the rest get everything: with bursts on all SSDs, one node led all 20 groups that it voted in, in each of four seeds.

## Options

| Option | Verdict |
|---|---|
| Each node derives the leaders from the map | Rejected on paper. All nodes would plan 4,800 shards for each version, and two releases could disagree. |
| Leaders decide alone, by their peers' counts | Kept only for optional transfers. A leader sees no further than four nodes, and several decide at once. |
| The control leader reorders placements | Chosen. Older nodes follow the first node of a placement already, so it needs no feature level. |
| A limit of one shard above the share | Not built. It has no room for a tenth of the nodes, and gains one shard in ten. |

The planner predicts what the voters choose by themselves, and writes only the differences. So one failure changes no shard record. A reordering shares the version of its cause, and takes effect before it is saved.

Verdicts had two settings: at once, or after 12 s. A token bucket for the first was rejected on paper, because one node that fails repeatedly would empty it. The rule now counts the *other* nodes with recent verdicts.
In a noisy cluster a node first sheds its leaderships, which costs no decode.

## Results

Simulated, four seeds each, 60 s, a share of 4 (`leader_balance_test.go` in `simtest`). "After" is d7b3afc7.

| Scenario | Figure | Before | After |
|---|---|---|---|
| 15 nodes, bursts of 80 ms on all SSDs | Most leaderships on a node | 20 | 9 to 11 |
| | Elections; of the control group | 270 to 331; 0 to 5 | 105 to 189; 0 to 1 |
| | Nodes demoted | 4 to 7 | 2 |
| 50 nodes, five with bursts of a tenth of a core | Most leaderships on a node | 6 to 9 | 5 to 6 |
| | Elections | 29 to 44 | 26 to 50 |
| | Demoted; shedding | 5; 0 | 2 to 3; 2 to 3 |
| | Map versions; pushes to a node each second | 14 to 16; 0.25 | 4 to 10; 0.03 |
| 15 nodes, two adjacent ones dead, one seed | Most leaderships once settled; transfers | 6; 30 | 5; 36 |

In the planner alone, two adjacent failed nodes of 600 cause 25 transfers, and no node leads over 10 shards. One round of planning takes 3.6 ms instead of 1.6.

## Wrong guesses

- "A limit on optional transfers is enough." A node still led 13 of a share of 4. Demoted nodes had to hand over, and all but one neighbour declined for 30 s. That refusal now lasts 3 s, and then only stops optional transfers.
- "A peer's heartbeats show a transfer within 0.5 s." With slow SSDs the election takes longer, and five senders filled one node up to 13. The quota of a peer now lasts 3 s, and 16 seeds gave 7 to 12.
  That quota then delayed the spread of a dead node's shards, so those are exempt.
- A sync lag of 400 ms as a stall, which frees a handover from the budget: queued delays of 80 ms reach that, and the control group changed its leader 8 times a minute. It is 1 s.

## Latency probes

On 270 machines a node sent 47 latency probes a second at half the peak, and 72 at the whole, of three packets each. One late probe made nine nodes send 80 a second for 7 s.

Probing only the suspect link faster was rejected on paper. The observer's other links are the reference, and would cover another period, so the start of a general slowdown would single out a node. All links keep one rate,
the fast rate has a budget, and only a node with two late links asks its peers for it.

| Simulated | Before | After |
|---|---|---|
| Probes a second, 50 nodes: calm; first minute of bursts on five | 16; 37 to 42 | 8; 21 (one seed) |
| The most in the long run, by calculation | 80 | 10 |
| Seconds to the verdict, 10 nodes, 16 seeds: 10 Mbit/s | 1.7 to 4.7 | 2.2 to 6.7 |
| 5% loss | 3.6 to 5.7 (8 seeds) | 3.7 to 5.7 |
| 10 Mbit/s at the rate of a large cluster | | 3.6 to 7.7 |

A suspicion of 1.5 s saved a few more probes, but ended between two bursts of a slow link, whose verdict then took up to 13 s.
A paused node at first kept the slow rate while its peers had the fast one. It then counted too few pauses, and `status` blamed its link. A late timer now raises its rate too.

## Left as it is

- Feed appends are 0.46 calls a second for each node (270 machines), so batching them by node would save under one packet a second. The probes of 12 KiB are 2 calls a second.
- Each `status` still commits the counters of all nodes. Printing older ones would understate the amplification.
- Heartbeats still go to one node: 600 calls a second. At 270 nodes, package `control` had 3% of a core there before these changes. That node now leads nothing else.
- Without a control leader, each of the 15 lease voters gets a poll from every node in 4 s.
