# An abandoned S3 write whose close is hidden can undo a later write (rows 1 to 3 and 60; open)

**Found by** the independent checks, and reproduced by the history tester, all models. A proxy, or a child process that holds the socket, hides that the caller has given up.

**Closed:** [old signatures](old-signature-with-missing-history.md) of any age and with any history, [bodies](buffered-body-renews-deadline.md), [pipelining](second-pause-hides-wait.md),
[the Python client](../python/python-held-attempt-undoes-delete.md), [prefix deletes at level 1 and deleted buckets](abandoned-put-after-unlogged-delete.md), and most [wrong clocks of nodes](node-clock-hides-delay.md).

## What no server can close

- X: a caller sends a PUT, which a proxy holds, and gives up. A DELETE is acknowledged. The PUT arrives at time t.
- Y: the DELETE is acknowledged. A caller then sends the same bytes, which arrive at t, and waits.

The proxy acknowledges all data in both, so every node sees the same input. X forbids applying the PUT, and Y forbids acknowledging it without effect. So a safe server
refuses Y. The proxy can hold each retry too, so it must refuse as long as an X with the same bytes exists:

| X | A safe server would refuse |
|---|---|
| Presigned | Every use of a URL after the key's first change since its signing |
| Signed by a clock that is ahead by the delay | Every write of a key that has changed in the last 15 minutes, the skew limit; or ever, if the signer may be further ahead |
| Held for less than 1.1 s | Every second write of a key within about a second, which `check_rapid_overwrites` requires |
| The DELETE's clock is slow by the delay | Every overwrite by a slow signer of its own write, until its clock has passed it |

So the proof shows that safety costs these ordinary writes. It does not show that safety is impossible: the last two refusals would end. An SDK's own retry
is signed again, and is the same as a second call. A fence from log positions needs the caller to carry it, as the Go and Python clients do. Any that the gateway takes is the same in X and Y.

The table once had a row for a gateway whose clock stands still. That was wrong: the other nodes' clocks show the signature's age.

## The first 100 ms (row 3)

- X: a PUT arrives. Its caller gives up 1 ms later behind an open socket, and then a second write of the key starts, and commits first.
- Y: the same messages at the same times, but the caller waits, and the second write is another caller's.

Here even exact arrival times are equal, so kernel timestamps cannot help. X forbids applying the PUT. Unless the second write's fence is from after the PUT reached the leader, acknowledging it without
effect [would rest on clocks](stopped-leader-clock-loses-put.md). So a safe server refuses the loser of most races for a key, with no fault. Three attempts:

| Attempt | Result |
|---|---|
| No allowance, on five local nodes | 0 of 8 deleted tiles returned. But 15 of 15 plain overwrites got 503, because arrival is known only to 40 ms. |
| No allowance after a pause that the gateway has noticed | No 503, but 8 of 8 tiles returned, as without the change. |
| No allowance and exact arrival times, in the simulation | `TestRemoteCallersNeedFewRoundTrips` has hundreds of refusals with no fault. Three more tests that forbid refusals fail, `TestGatewayPutsSurviveTwoFailures` in 8 of 40 seeds. |

Behind a proxy that price would buy nothing, since it can hold the PUT for 1 ms instead. Read backwards, both proofs make row 60 necessary: where the server refuses X, it must refuse Y.

## What is open without such a proof

- **[Some wrong clocks of nodes](node-clock-hides-delay.md#not-covered).**
- **A node of an earlier release** keeps its own bugs until it is upgraded.

**Tests,** expected to fail: `TestKnownBugHiddenCloseUndoesDelete`, `TestKnownBugOvertakenWriteOfWaitingCallerIsRefused`.
