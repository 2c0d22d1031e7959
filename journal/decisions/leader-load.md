# Leaders by load

## Problem

On 270 machines the whole peak collapsed, starting at the busiest leaders. Equal numbers of leaderships do not give equal loads. From that run's metrics at half the peak, in windows of 10 s:

| | Median | 99% | Highest | Correlation 40 s later |
|---|---|---|---|---|
| Reads a second at a leader (mean 337) | 137 | 1,325 | 2,042 | 0.93 |
| Writes a second (mean 173) | 150 | 455 | 594 | 0.98 |
| Stolen share of the busy time | 0.01 | | 0.72 | 0.90 |

A regression gave 1.16 busy cores, plus 0.35 for 1,000 reads and 0.96 for 1,000 writes a second. So the differences last, a write counts as three reads, and most of a node's work does not move with its leaderships.

## Options

| Option | Verdict |
|---|---|
| A busy leader hands over by itself | Rejected on paper. Neighbours choose the same idle target at once, and the preferred leader would take the shard back. |
| The measured busy share as the cost | Rejected on paper. It saturates, and lags each move. It only decides whether a node passes on load. |
| Late timers as a machine's speed | Rejected on paper. Load causes them too, so loads would circulate. Stolen time does not depend on the plan. |
| Tile rates and stolen time, planned by the control leader | Chosen |

Nodes that share a machine report no busy share, because a move between them gains nothing. So **no run on one machine exercises this**, and neither does a container with a CPU quota on a larger host.

## Results

A model of the planner with 600 nodes, 360 read slides and 1,200 scanners on random shards, and a measurement error of 15% (`leader_load_test.go`, two seeds). The mean load is 1,660, and the highest starts at 6,100 and 6,300.

| Rule | Highest load after 9 s | Transfers until then | In the second minute |
|---|---|---|---|
| A move gains 4%; a shard returns unless its default leader becomes costly | 2,700; 3,200 | 307; 309 | 661; 618 |
| It returns only for a gain too | 2,700; 3,200 | 307; 309 | 335; 284 |
| A gain of 8% | 3,600; 4,700 | 244; 246 | 121; 106 |
| The target stays 8% below the source's former cost (kept) | 3,200; 3,300 | 267; 259 | 122; 112 |

The third rule never moved a small shard from a machine with half its time stolen. One slide still has one leader, so its own load is the floor.

## On 50 machines

With 76378ad9 at the whole peak, moves took 19 map versions in 75 s, and the busiest node had 2.1 times the mean load before two nodes stopped. That run has no control for this change alone.
Afterwards a node with twice the S3 requests of the others, and a quarter of its time stolen, inherited a slide with 2,600 reads a second and kept it: the cost had a constant for the gateway.
A regression of that run gave 0.39 cores for 1,009 S3 requests and 0.23 for 1,000 tile reads, so the cost now has 1.7 for each request. A failure also starts a round of moves at once.

A later run on 50 machines (bb31b171) had stalls of 4 to 7 s after the loss. A shard with 3,000 reads a second went to a machine that was 1.7 cores busy almost without leader load, against 1.4 on others, and with no stolen time. It then alternated
with another slow machine, which was demoted meanwhile. So "stolen time tells a machine's speed" was a wrong guess: processors differ too. Three changes followed:

- A machine's slowdown is its busy share for its work over about 15 s, of the median machine's. That needs the true fixed part of the work, or a loaded node would seem fast. The regressions give 2.1 to 2.5 times the mean load. The thresholds were rescaled to it.
- Every move of a busy shard pins it, also one that only lowers a count, and it does not go back within a minute.
- A machine that its own shards saturate is not demoted, since that moves them without regard to load.

The model then has 263 and 259 transfers to a highest load of 3,200 and 3,300, and 117 and 85 in the second minute.

On 270 machines (3a8c897e, before the changes of this section), the whole peak was served through the loss of two without a failed request. No node led over 10 shards, and at most three were demoted at a time.
The run at the start of this page had 17 leaderships on a node and 65 demotions. Many other changes lie between the two.
