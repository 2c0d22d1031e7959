# An abandoned S3 write whose close is hidden can undo a later write (rows 1 to 3 and 60; open)

**Found by** the independent checks, and reproduced by the history tester, all models. A proxy, or a child process that holds the socket, hides that the caller has given up.

**Closed:** [old signatures](bug-old-signature-with-missing-history.md) of any age and with any history, [bodies](bug-buffered-body-renews-deadline.md) and [pipelining](bug-second-pause-hides-wait.md).

## What no server can close

- X: a caller sends a PUT, which a proxy holds, and gives up. A DELETE is acknowledged. The PUT arrives at time t.
- Y: the DELETE is acknowledged. A caller then sends the same bytes, which arrive at t, and waits.

The proxy acknowledges all data in both, so every node sees the same input. X forbids applying the PUT, and Y forbids acknowledging it without effect. So a safe server
refuses Y. The proxy can hold each retry too, so it must refuse as long as an X with the same bytes exists:

| X | A safe server would refuse |
|---|---|
| Presigned | Every use of a URL after the key's first change since its signing |
| Signed by a clock that is ahead by the delay | Every write of a key that has ever been changed |
| Held for less than 1.1 s | Every second write of a key within about a second, which `check_rapid_overwrites` requires |
| Held while the gateway's clock stands still | As for the first two: the gateway sees no delay |
| The DELETE's clock is slow by the delay | Every overwrite by a slow signer of its own write, until its clock has passed it |

So the proof shows that safety costs these ordinary writes. It does not show that safety is impossible: the third and the last refusal would end. An SDK's own retry
is signed again, and is the same as a second call.

Read backwards, the proof makes row 60 necessary: where the server does refuse X, it must refuse Y.

## What is open without such a proof

- **The later write starts within 100 ms of the abandoned one's arrival** (row 3). Arrival is known to 40 ms, and the leader's clock to a round trip. Two attempts, on five local nodes:
  - No allowance: 0 of 8 deleted tiles returned. But 15 of 15 plain overwrites got 503, each sent through a second gateway after the previous put's response, with no fault.
  - No allowance after a pause that the gateway has noticed: no 503, but 8 of 8 tiles returned, as without the change.

  Kernel timestamps could narrow the window, but not to zero. They were not tried.
- **A monotonic clock runs fast, or the gateway's stops after it has read the request.** Other nodes' clocks could often show that. Not tried.
- **A prefix delete at level 1.** That level has no log entry for it. Refusing for lack of history would fail every upload of over 60 ms until `upgrade finalize`, which closes the case.
- **A node of an earlier release** keeps its own bugs until it is upgraded.

**Tests,** expected to fail: `TestKnownBugHiddenCloseUndoesDelete`, `TestKnownBugHiddenCloseUndoesPrefixDeleteAtLevel1`, `TestKnownBugOvertakenWriteOfWaitingCallerIsRefused`.
