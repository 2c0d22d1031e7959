# A node's stopped or fast clock hid that a PUT was abandoned (partly open)

- **Found by** the review of the late-write design, a model. The documents listed it as a limit.
- **Showed as** a deleted tile that returned in the simulation, after a pause of the gateway with its clock, or with a leader's clock 8% fast.
- **Cause.** Only the gateway measured a signature's age. It converted a deadline to the leader's clock with a reading from after the delay, as if both clocks had run alike.
- **Fix.** The gateway sends `X-Amz-Date`, and the leader measures its age in cluster time too. The gateway also keeps each reading on which the leader's clock has gained, and uses the earliest conversion. Both only add refusals.
- **Tests.** `TestStoppedGatewayClockDoesNotHideOldSignature`, `TestFastLeaderClockDoesNotHideDelete`.
- **Cost.** Five bytes in a gateway's write. Time on the way to the leader now counts toward a signature's age, once that exceeds 1.6 s.

## Replicas and bucket changes

| Case | Fix | Test | Cost |
|---|---|---|---|
| A fast follower, or a fast leader that is new to the gateway | Each node compares its monotonic clock with its peers' clocks. After a gain on two of them, it takes an eighth off the ages that it measures. | `TestFastReplicaClockDoesNotHideDelete` | Late writes start up to about ten clock rounds a second, and wait up to 20 ms for one. |
| A bucket change at a gateway whose clock has stopped | The gateway measures the signature's age by a clock round that follows its read of the map. | `TestStoppedGatewayClockDoesNotHideOldBucketChange` | One round for each change |

## Not covered

- **A stopped gateway, with a presigned request or a signature under 1.6 s old.** X: the request arrives, and the machine stops before it sends anything. Y: the machine stops, and the same bytes arrive
  as it resumes. All clocks and messages are equal, so [a safe server refuses Y](hidden-close.md). Counting a gain beyond 12% did that, and `TestPutAfterPauseOfGatewayClockIsStored` failed.
  The last 0.5 s is the error that cluster time allows a right clock.
- **A clock over 12% fast,** which Linux cannot slew to. This is a chosen limit, with no proof. The same holds for a gain within the last 100 ms, or one that is below a peer's round trip.
