# `status` said `unavailable` while requests succeeded, and overstated the control group

**Found by** a model's run on 600 machines: 5 of 20 samples at half the peak said `unavailable`, and one late node gave 0 survivable failures. The simulation once found a claim of 2 beside four control replicas.

**Causes.** Each round of reports replaced the previous one, so a handover between two nodes' reports looked like a shard without a leader. A node that missed one timeout of 1.5 s was never asked again, and counted as a failed voter.
The survivable failures ignored the control group.

**Fix.** `status/doubtful_shards.go`:

- A shard keeps the previous round's report, if that leader still answers as the same process. `check-stop` does not use this.
- A late node whose followers still hear it gets one request of 3 s.
- A shard that still seems to lack a quorum must commit an empty entry within 2 s. A confirmed read would not do, since followers with hung SSDs confirm a leader. The entry is an empty catalog change, which every release applies.
- A round is repeated for up to 1 s while a leader's map is older than the last change of a node.

The new test also found the opposite error: with the leader and two followers paused, the other two still named their leader, and the health was `degraded`. A failed probe now overrules them.

**Cost.** With late or paused nodes, `status` takes up to 5 s longer. A node of an earlier release ignores the probe, and the reports then decide as before.

**Tests.** `simtest/status_availability_test.go` and `TestSurvivableFailuresCountOnlyVerifiedCopies`.
