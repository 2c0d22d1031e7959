# A node's stopped or fast clock hid that a PUT was abandoned (partly open)

- **Found by** the review of the late-write design, a model. The documents listed it as a limit.
- **Showed as** a deleted tile that returned in the simulation, after a pause of the gateway with its clock, or with a leader's clock 8% fast.
- **Cause.** Only the gateway measured a signature's age. It converted a deadline to the leader's clock with a reading from after the delay, as if both clocks had run alike.
- **Fix.** The gateway sends `X-Amz-Date`, and the leader measures its age in cluster time too. The gateway also keeps each reading on which the leader's clock has gained, and uses the earliest conversion. Both only add refusals.
- **Tests.** `TestStoppedGatewayClockDoesNotHideOldSignature`, `TestFastLeaderClockDoesNotHideDelete`.
- **Cost.** Five bytes in a gateway's write. Time on the way to the leader now counts toward a signature's age, once that exceeds 1.6 s.

## Not covered

- Cluster time is known to 0.5 s, so a stopped gateway hides an age of up to 1.6 s. It hides any delay of a presigned request or a bucket change.
- A leader's gain is not seen by a gateway that had no reading of that leader before, and a follower's is not seen at all. It misdates a write by the gain during the delay.
- A gain counts only up to 12% of the delay. Without that limit, `TestPutAfterPauseOfGatewayClockIsStored` was refused.

Witnesses could bound these gains, at the price of a round to several nodes in each write. That was not built.
