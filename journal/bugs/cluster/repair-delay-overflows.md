# The largest `--repair-delay` made every node lost (F18)

- **Found by** the maintenance tester, a model.
- **Symptom.** After `settings --repair-delay 2562047h47m16s`, every running node was `lost`.
- **Cause.** `planNodeState` and `getVoterConditions` added a timeout to the delay, which overflowed.
- **Fix.** Both subtract the timeout from the silence, so every value works, stored ones included.
- **Test.** `TestLargestRepairDelayStartsNoRepair`.
- **Cost.** None.
