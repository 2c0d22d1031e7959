# A new machine at a freed address displaces a node (open)

- **Found by** the redundancy fixer, by reading; reproduced by the tester of those fixes. Both are models.
- **Symptom.** Three of nine nodes were stopped for new addresses, and three new machines started first at the old ones. With every machine running, 17 of 100 tiles were unreadable.
- **Cause.** A machine without labels takes the ID that the map has at its address (`findPredecessor`). The earlier node then sets its SSD aside, and waits. Its chunks stay.
- **Not fixed.** Until that node starts, this looks exactly like the runbook's replacement of a destroyed machine. A fix must give such a machine a new ID, or require that the operator name the ID. Both change that procedure and `recover`; neither was attempted.
- **Failed attempt.** Refusing such a join while more than two nodes are down. The case still failed, probably because nodes that have just stopped are still up in the map. It also kept three real replacements out.
- **Test.** `TestNewMachineAtAFreedAddressDisplacesNoNode`, expected to fail.
