# New machines at freed addresses made tiles unreadable

- **Found by** the redundancy fixer, by reading; reproduced by the tester of those fixes. Both are models.
- **Symptom.** Three of nine nodes were stopped for new addresses, and three new machines started first at the old ones. With every machine running, 17 of 100 tiles were unreadable.
- **Cause.** A machine without labels took the ID that the map has at its address, with no evidence that the cluster could do without that node. The node then set its SSD aside, and waited.
- **Fix.** The machine first asks the shards (`status.CheckReplaceable`). It takes the ID only if each has a quorum and enough verified chunks on the nodes that answer. If data is
  unreadable and other machines have the addresses of all absent nodes, it joins under a new ID. Otherwise it waits. `recover` still admits it, and a fenced node needs no evidence.
- **Tests.** `TestBlankMachinesAtThreeFreedAddressesJoinAsNewNodes`, `TestReplacementWaitsUntilTheDataIsReadableWithoutItsPredecessor`.
- **Cost.** A replacement waits while the cluster is unavailable. Where sealed data is lost for good, it gets a new ID, and the old one must be removed. A control leader of an earlier
  release gives no new ID, and its shard leaders count unverified chunks as present.
- **Second fix.** A stopped node that the cluster can do without is displaced, and counts as a failed machine: until it starts, that looks exactly like a replacement.
  Giving the ID back would lose what its successor has stored since. So it now joins under a new ID, once the cluster has full redundancy, and relabels its disks, whose chunks become orphans
  (`TestDisplacedNodeReturnsUnderANewID`). That needs set-aside state: without it, the disks may have been taken from the running node. Its data is rebuilt once, as for any replacement.
- **Failed attempt.** Refusing such a join while more than two nodes are down in the map. The case still failed, probably because nodes that have just stopped are still up there.
- **Second failed attempt.** Every blank machine got a new ID. The stopped node then keeps its own (`TestKnownBugStoppedNodeLosesItsIDToABlankMachine` passed), but each ordinary replacement pays for it:
  five nodes had full redundancy only after the repair delay (24 s instead of 3, with a delay of 20 s), and kept a lost node that must be removed by hand. The two cases look the same until the stopped node starts, so one of them must pay, and it stays the rare one.
