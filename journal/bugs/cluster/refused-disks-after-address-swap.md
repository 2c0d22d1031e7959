# A node stayed refused after two wipes and an address swap

- **Found by** `TestRandomFaults`, seed 123, at 9d76202f.
- **Symptom.** The healing never ended, although `health` was `ok`: one machine logged "the capacity disks belong to node 1, which is up".
- **Cause.** Node 1 lost its SSD, node 4 lost all disks, and they swapped addresses. The empty machine took ID 1. The other machine has disks with that ID and no SSD state,
  exactly like a machine that got the disks of a running node by mistake. It rightly waits for an operator, and the simulation had no operator for this case.
- **Fix.** Of the test: the healing erases such disks, as the message says. Their machine already counts as one of the two losses. The runbook names the case.
- **Test.** `TestDisksWithAReassignedIDAndAnEmptySSDAreKeptUntilErased`. Seed 123 passes at 9d76202f with this change alone.
- **Not chosen.** Joining under a new ID at full redundancy would need no operator, but would erase disks on the evidence of their labels alone.
