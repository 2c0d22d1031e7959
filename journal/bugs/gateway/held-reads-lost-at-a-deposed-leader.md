# A deposed leader's answer to a write dropped the reads that a gateway held

**Found by** a tester (a model), by reading the change that added [read bursts](../../decisions/read-bursts.md), ten minutes after it landed. No release has it.

**How it showed.** GETs that waited for their burst were never sent, and kept their places in the gateway's limiter. The node could also end with "unlock of unlocked mutex".

**Cause.** A fence rejection from an older term assigned a zero value to the router's whole state of the shard, which now included the burst's mutex and queue.

**Fix.** What may be discarded is a type of its own, `leaderCache`. The burst and the running leader search are outside it. It costs nothing.

**Test.** `TestDeposedLeadersRejectionKeepsHeldReads` in `router`.
