# `recover` continued a split's child from an empty replica

- **Found by:** the tester of flaky tests, a model. It made `TestRecoverFromCheckpoints` fail in 1 of 26 runs.
- **Showed as:** two members of a child were paused during its split, and the other three lost their SSDs before its first checkpoint.
  `recover` printed "continues from node 5, entry 1", and 600 of 900 sealed tiles gave 404.
- **Cause:** a child's replicas are founded empty and active, so the planner took one for a complete state. It compared copies only with a
  shard's own checkpoint, and the child had none.
- **Fix:** each replica reports the range state that its whole log leads to (`state.SummarizeRange`). A copy of a published child counts only if
  that includes the activation; otherwise the child continues from its parent's checkpoint. The same holds for a pending child whose parent has
  committed the handoff, which would have been activated with a part of the import. An earlier release reports nothing, so its copy counts only
  if it is not behind the child's own checkpoint.
- **Test:** `TestRecoveryIgnoresReplicasThatASplitHasNotFilled`.
- **Cost:** one index lookup for each replica in a survey.
