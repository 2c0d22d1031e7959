# `status` said `degraded` for a shard without a quorum

- **Found by** the full suite on trunk, in `TestStatusIsUnavailableOnceThreeSSDsHang` and `TestStatusIsUnavailableOnceThreeVotersArePaused`. No release had it.
- **Cause.** e9cc5e7c let an empty change of the catalog skip the log, so that a first upload could read the catalog's position cheaply. The probe of `status` is such a change, and took the answer for a commit.
- **Fix.** It is committed again. That costs one small entry for a client's first upload to a leader.
- **Not traced.** With that commit, `TestViewportsGoAheadOfBulkReads/sampler_with_a_node_down` had a p99 of 105 ms against a limit of 100. It had 51 ms before, and passes with this fix.
  The change affects only that test's upload, so the p99 probably depends on the schedule or the placement, and another change can bring it back.
