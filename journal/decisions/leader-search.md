# One search for a missing leader

**Problem.** On 600 machines at the whole peak, 30% of all attempts reached a node that did not lead. On 270, a node sent 159 relays a second.

Four rules multiplied the attempts, and overload triggered each:

1. A ping of over 50 ms made a leader unreachable. Any failed attempt makes all requests of a router ping first, for 500 ms.
2. Each request for an unreachable leader went to the followers in turn, with its payload: every 50 ms, or every 5 ms for a gateway's put. They answered at once that they did not lead.
3. A put that took over 25 ms pinged its leader, and after a late ping it queried all five replicas.
4. A leader in a transfer refused writes at once and named itself, so those toured the followers too.

## Design

- Requests wait in the router. One task for each shard sends an empty, relayed write to the replicas in turn (`router/leader_search.go`). Its success wakes all of them.
- A replica holds that query for up to 100 ms, until it reaches a leader. A node of level 3 answers at once, and the queries are then 10 ms apart.
- A ping is late after 8 times the router's median ping, between 50 and 350 ms.
- The watch of a put starts after 4 times the median put, between 25 and 175 ms. So a put that starts within about 200 ms before a new term may lack its proof, where that was 75 ms.
  It is then refused only if its key is changed at the same time.
- A leader holds its refusal for up to 300 ms of a transfer. A put that its leader calls unavailable backs off to 50 ms, like any other request.

## Result

`TestStallsDoNotMultiplyAttempts`: ten nodes, 1,500 requests, of which a third are puts. Calls exclude pings. Three seeds before, and twelve after.

| Fault | Calls for each request, before | After | Payloads for each put, before | After |
|---|---|---|---|---|
| One node stalls for 0.6 to 1.2 s, again and again | 1.11 to 1.23 | 1.02 to 1.10 | 1.10 to 1.45 | 1.01 to 1.08 |
| All nodes pause for half of the time, with 80 ms round trips | 1.31 to 1.37 | 1.01 to 1.03 | 1.00 | 1.00 |
| The same, and two stop for 2 to 4 s | 1.70 to 2.78 | 1.20 to 1.55 | 1.27 to 2.04 | 1.05 to 1.16 |

Those twelve seeds had a hold of 100 to 300 ms. The second row is the ping timeout's gain. The search alone did not improve the first row: its worst seed had 1.55 payloads until leaders held their refusals in a transfer.
On the final code, one of four seeds exceeds the third row's limits, with 1.79 calls and 1.35 payloads: CI runs only the first. In a similar run, the stopped nodes kept regaining their leaderships between pauses.
What remains in the third row is mostly the five queries of a put's watch, which order it across the election.

The watch first followed the median ping. On 48 machines a ping took a sixth of a put's time, and a node still sent 43 pings a second. With commits of ten round trips,
500 puts to 40 slides in the simulation caused 250 pings, and with this change alone 27 to 34. In `TestWritesThatWaitForAnElectionReachNoFollower`, 100 writes reached followers 1,800 to 3,000 times, and now never.

## What failed

- **Querying the first replica that had a fresh ping.** An answer counts as a ping, and the hold outlasted the pings of the others. So one or two replicas that were cut off
  got every query, and requests failed after 5 s. `TestTwoUnreachableNodesAreInvisible` found it. The order is now strict after the first query.
- **A hold of 150 ms.** Two cut-off replicas cost twice that, and one `DeleteBucket` in that test took 1.33 s.
- **Holding the requests themselves** at the follower was rejected on paper: a relayed put loses its proof that it precedes the new term.

**Not changed.** A connection is still reset after 700 ms of silence, and its puts are sent once more. Keeping those calls would need two attempts of a write in flight, and a longer silence would break the 1.5 s of a failover.
