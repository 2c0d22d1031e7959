# The control leader could deadlock

- **Found by:** the lead, a model, when `TestImportBucket` failed in a full CI run. No release has the bug.
- **Showed as:** during 24 concurrent bucket creations, every node logged "heartbeat failed", and none resumed in the following minute. The leader kept its term.
- **Cause:** the fix for [fenced members](fenced-members-keep-serving.md) read the group's state with `leader.mutex` held. `group.Apply` holds `group.mutex` and took `leader.mutex` to finish the proposal.
  The simulation cannot show that, because it never switches tasks while a mutex is held. The hung process left no stack dump.
- **Elsewhere:** a temporary build recorded which mutex was taken under which, in the random simulations and the tests of the gateway and the import. Of 105 such pairs, only these two formed a cycle.
- **Fix:** the proposal is an atomic pointer, so the group never takes its leader's mutex.
- **Test:** `TestGroupDoesNotWaitForTheMutexOfItsLeader`.
- **Cost:** none.
