# A second change of the leader sent puts twice more

- **Found by** `TestStallsDoNotMultiplyAttempts` with other seeds than CI's. Seeds 7 and 15 no longer failed at d058243f, but 2 of 120 did, and seed 20 after the next change.
- **Cause.** In 80 seeds, the payloads were sent again 1,076 times after a lost connection, 728 times after "not the leader", and 1,460 times after a stale fence, which each new term causes once.
  The winner of an election handed over at once to a node of better rank, just when the writes that had waited for it arrived.
- **Fix.** Every new leadership stays for 2 s, as a transferred one did, unless its node is demoted, cannot serve, or leads twice its share.
- **Result.** 339 "not the leader". The payloads of 500 puts had a median of 537 and a maximum of 610, and now 532 and 585, against a limit of 600. CI also runs seeds 7, 15 and 20.
- **Cost.** After a failover, the leaderships spread 2 s later.
- **Not changed.** A put that has waited through a change of the term sends its payload with the old fence first, to learn whether it was applied or superseded.

## Cut-off replicas held each search for 100 ms

The new schedule made one `DeleteBucket` of `TestTwoUnreachableNodesAreInvisible` take 1.48 s against 1.3 s, as had happened once before.
Its steps need different shards in turn, and each search first asked the two cut-off replicas, which waited for a leader that they could not hear of.
A replica that reaches no quorum now answers at once (`TestReplicaInAMinorityHoldsNoLeaderQuery`).

## A node that was cut off just after its probe

A later schedule of that test gave a `DeleteBucket` of 2.09 s, with no slow call to any shard. A client probes a node before it reads the current map through it, and a node that loses the control group between the two holds that read for 2 s.
The first attempt of such a read now ends after 700 ms, and the client probes again. If the control group itself takes longer, that costs one more read.
