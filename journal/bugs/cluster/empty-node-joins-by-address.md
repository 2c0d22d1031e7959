# A node with an empty SSD took its ID from its address (B11)

- **Found by** the maintenance tester and the recovery tester, both models.
- **Symptom.** With one damaged journal during a renumbering, seven of twelve nodes displaced each other in turn and exited. At an unused address, the node joined
  as a new one and refused its own disks. `recover` failed at the addresses of missing machines.
- **Cause.** `planJoin`, `acceptMap` and `restoreIdentity` looked the node up by address, whatever its disks said.
- **Fix.** A joining node asks for the ID in its disk labels, and gets it unless that node is up elsewhere. It then finds its record by incarnation. The address decides only
  if every disk is known to have no label. With no readable label and an unreadable disk, the node waits.
- **Tests.** `TestEmptySSDAtAReusedAddressJoinsByItsDiskLabels`, `TestRecoveryAtTheAddressesOfMissingMachines`, `TestDisksOfARunningNodeDoNotDisplaceIt`,
  `TestIdentityWithoutABackupComesFromTheDiskLabels`.
- **Cost.** One more request for each join. Under a control leader of an earlier release, such a node joins only at its previous address.
