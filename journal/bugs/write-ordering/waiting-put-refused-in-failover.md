# A put of a hot key is refused although its caller waits (row 60; open)

- **Found by** the tester of the fixes for late writes, a model.
- **How it showed:** `TestGatewayPutsSurviveTwoFailures` met a 503 in 7 of 800 seeds.
- **Causes and fixes,** none of which changes an answer's safety:

| Cause | Fix | Test |
|---|---|---|
| A resumed leader accepted a put from its backlog with the time of the resumption, if the key was new in its term or the attempt was a second one. | It asks for another attempt, once, if the key is hot or another write of it is running. | `TestPutsInTheBacklogOfALeaderSucceed` |
| It read the youngest put of its backlog first. | Such a put waits 2 ms for the others. | The same |
| A new leader knew its own changes exactly, and only another replica knew the earlier ones. Neither had a bound for both. | The leader keeps the first answer. | `TestPeerBoundIsKeptOnlyForTheChangesThatItCovers` |
| Backoffs of up to 50 ms let later puts reach a new leader first. | A gateway's small write backs off for at most 5 ms in its first 2.1 s. | The rates below |
| A deposed leader kept puts that waited for other puts or for replicas. | It releases them within 10 ms. | The same |
| Each late put of a key waited 500 ms in turn for a silent replica, until all writers were late. | Only the first waits that long. | The same |
| A refused put waited only 1 s for an overwrite, while the overwrites were queued. | It waits while one is running, until its call times out. | The same |
| A restarted leader forgot a peer's bound for the changes before its restart, and after its own next change no peer could repeat it. | It keeps that bound for the key. | `TestRestartedLeaderKeepsPeerBoundOfOneKey` |
| A failed leader's last put reached the others only after its restart, and was dated then. | The gateway's retry of that put tells its start, which the leader passes to its peers. | `TestRetriedWriteLowersOnlyItsOwnStart` |
| A put waited 0.7 s at a paused leader or relay, while later puts reached the new leader. | The gateway asks the replicas meanwhile. One that does not lead yet proves, without a clock, that the put precedes its term, so any overwrite of that term supersedes the put. | `TestPutThatPrecedesATermIsSupersededInIt` |
| The puts that had waited for an election arrived in any order. | Each waits 20 ms for the others. | `TestPutsThatWaitForAnElectionAllSucceed` |
| A superseded put waited for the catalog until its leader had handed over. | It stops waiting. | The rates below |
| The overwrites that could supersede a late put queued behind conditional puts until they were late too. | They pass those. | `TestOverwriteOvertakesConditionalWriteOnlyToSupersedeALateOne` |

- **Cost:** 20 ms for a gateway's write that spans a change of leader. Five small requests for a write whose leader is silent. 2 ms for a gateway's write that has waited 50 ms on its way, or 2 ms if its key is hot. More attempts during an election, and 8 bytes for each logged change.

## Open

With the first three fixes, the test met a 503 in 14 of about 2,544 runs. With seven it met one in 18 of 2,000, on a build with other changes to commits and to
`health`. With nine it met one in 4 of 3,000, with twelve in 3 of 1,700, and with all thirteen in none of 2,680.

A variant whose writers stop with each fault had a refusal after about 30 of 1,500 double failures, and with twelve fixes after 3 of 3,000.
A put is still refused if no overwrite follows within 1 s, and one of these holds:

- It is overtaken in a term that ends before the put is answered, or by a late put that arrives over 20 ms before it. Only [clocks](stopped-leader-clock-loses-put.md) then show that it began first.
- The leader that accepted the previous put accepted it only after a pause, answered, and then failed. No other replica knows when that call began.

`TestKnownBugOvertakenWriteOfWaitingCallerIsRefused` shows the refusal. Holding new puts of hot keys for 200 ms after a failover made it worse: 13 of 377 seeds.
