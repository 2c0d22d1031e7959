# The trial's healing never erased a disk that had lost its label and its SSD

- **Found by** seed 282 of `TestRandomFaults` on e275643c, traced by a model.
- **Symptom.** Health was ok, but one capacity disk stayed out of service through two minutes of reloads.
- **Cause.** Bit rot hit the disk's label, and then its node's SSD was wiped. The machine joined with a new ID, and nothing showed who owned the chunks. The node kept them and asked
  for an erase, as it has since e2c0eabc and as `docs/internals/stored-state.md` says. The test was wrong: its operator only reloaded.
- **Fix.** `eraseUnidentifiedDisks` erases such a disk, but only if the trial has corrupted that disk and its machine has lost its SSD. Any other refusal still fails the trial, and all later checks are the same.
- **Tests.** `TestDestroyedLabelNeedsEraseOnlyWithoutSSD`. With the change applied to e275643c, seed 282 passes.
