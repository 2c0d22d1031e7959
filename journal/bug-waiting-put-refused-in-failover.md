# A put of a hot key is refused although its caller waits (row 60; open)

- **Found by** the tester of the fixes for late writes, a model.
- **How it showed:** `TestGatewayPutsSurviveTwoFailures` met a 503 in 7 of 800 seeds.
- **Causes and fixes,** none of which changes an answer's safety:

| Cause | Fix | Test |
|---|---|---|
| A resumed leader accepted a put from its backlog with the time of the resumption, if the key was new in its term or the attempt was a second one. | It asks for another attempt, once, if the key is hot or another write of it is running. | `TestPutsInTheBacklogOfALeaderSucceed` |
| It read the youngest put of its backlog first. | Such a put waits 2 ms for the others. | The same |
| A new leader knew its own changes exactly, and only another replica knew the earlier ones. Neither had a bound for both. | The leader keeps the first answer. | `TestPeerBoundIsKeptOnlyForTheChangesThatItCovers` |
| Backoffs of up to 50 ms let later puts reach a new leader first. | A gateway's small write backs off for at most 5 ms in its first 500 ms. | The rates below |
| A deposed leader kept puts that waited for other puts or for replicas. | It releases them within 10 ms. | The same |
| Each late put of a key waited 500 ms in turn for a silent replica, until all writers were late. | Only the first waits that long. | The same |
| A refused put waited only 1 s for an overwrite, while the overwrites were queued. | It waits while one is running, until its call times out. | The same |

- **Cost:** 2 ms for a gateway's write that has waited 50 ms on its way, or 2 ms if its key is hot. More attempts during an election.

## Open

The test still met a 503 in 14 of about 2544 runs, on two builds, so the gain is small. A put is refused if no overwrite follows within 1 s, and one of these holds:

- It reaches a new leader after a later put has been acknowledged. Only [clocks](bug-stopped-leader-clock-loses-put.md) show that it began first.
- The leader that accepted the previous put replicated it only after a pause, and then failed. No other replica knows when that call began.

`TestKnownBugOvertakenWriteOfWaitingCallerIsRefused` shows the refusal. Holding new puts of hot keys for 200 ms after a failover made it worse: 13 of 377 seeds.
