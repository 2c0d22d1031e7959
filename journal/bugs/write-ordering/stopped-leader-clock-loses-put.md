# A pause of a leader's virtual machine dropped acknowledged PUTs (A2)

- **Found by** the history tester, a model.
- **Showed as** 200 for PUTs that were sent during a pause of 0.3 s, and never applied.
- **Cause.** The leader subtracted the gateway's age of the request from its own clock, which had stood still. The PUT then seemed to have begun before the
  key's last write ended, and was acknowledged as the earlier of the two.
- **Fix.** A write succeeds without effect only if a committed overwrite has a fence that the leader gave out after the write had reached it. That is an order of
  messages. Clocks only choose between applying a write and refusing it.
- **Tests.** `TestPutDuringPauseOfLeaderClockIsNotDropped`, `TestGatewayPutsAreLinearizableUnderClockFaults`. `TestRandomFaults` stops and slews monotonic clocks too.

## Cost

A late write gets 503 if it is overtaken before it reaches the leader, unless it has one key and another overwrite follows within 1 s. Without clocks, that
execution is the same as one in which the other write ended before it began. Five tests required success there, and were replaced.

One of them was `TestGatewayUploadsSurviveOverlaps`. Its gateway sends nothing for up to 300 ms after an upload has arrived, and meanwhile a delete of one key is acknowledged. Applying the upload
undoes that delete if its caller has left. Skipping that key loses a write if the upload really arrived after the delete, and the gateway's clock has jumped. The messages are the same in all three,
so only a refusal is safe. The test now allows one only if another write's caller waited between the upload's deadline and its arrival at the leader, and the first retry must succeed.

The other tests that forbid refusals pass unchanged, because later calls of a key wait up to 1 s for an earlier one that has reached the leader (`running_writes.go`).
`TestGatewayPutsSurviveTwoFailures` can still meet a refusal when its load ends, because no overwrite follows:

| Version | Seeds with a refusal |
|---|---|
| Later calls wait | 3 of 7 |
| A leader that knows a change exactly asks no other replica, and a refused write waits 1 s for an overwrite | 4 of 200 |
| A deposed leader releases its reservations, and a paused leader's backlog is ordered by its start | 2 of 400 |

An overwrite is logged with the last time at which its caller waited. That made batches fail which had arrived after it, so it keeps its own start while one runs.
