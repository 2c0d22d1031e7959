# Reads did not decode around two slow nodes

- **Found by:** a tester, a model. It was a regression of [the budget for decodes](../../decisions/read-hedging.md).
- **How it showed:** with a slow disk on two of 12 nodes, the p99 of gets was 580 ms, against 23 ms on 35b706de.
- **Cause:** below 200 nodes only one slow node was avoided without credit. With two, both needed credit, which ran out.
- **Fix:** two are free too, while the viewport reads of the other nodes take at most 90 ms on average. That costs what two dead nodes do, and ends by itself if the decodes overload the others.
- **Result:** 7.9 ms in the tester's script, one run with a limit of 40 ms. In the model, the viewport p99 fell from 226 to 46 ms with 12 nodes, and from 660 to under 50 with 22.
- **What failed:** limits of 30 to 60 ms, which the bursts of decodes exceeded in the model of 12 nodes: 221 to 227 ms. With 120 ms, a cluster whose disks all seek for 60 ms read 2.44 bytes for each byte, against a limit of 2.2.
- **Cost:** that cluster reads 1.95 instead of 1.4 bytes while two nodes are demoted.
- **Tests:** `TestViewportsAvoidFewFaultyNodes/two_demoted_of_12` and `of_22`; `TestSlownessOfAllNodesCausesBoundedWork` is unchanged.
