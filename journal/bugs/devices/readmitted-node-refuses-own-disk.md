# A readmitted node refused its own disk

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** A displaced node joined under a new ID while one of its disks was not mounted. With that disk back, it exited: "it belongs to node 6, not to node 7".
- **Cause.** Disks with the former ID were relabeled only while set-aside state existed, which is seconds, because the successor's disks have that ID too.
- **Fix.** Before it joins, the node records which disks have a slot table in its set-aside state. It relabels those at any later time, and no others.
- **Tests.** `TestReadmittedNodeTakesBackADiskThatWasOffline`, `TestDiskOfTheSuccessorIsNotRelabeled`.
- **Not covered.** If the SSD is replaced before that disk returns, nothing shows whose it is, and it must be erased. Its chunks were rebuilt before the node joined.

## A disk that is newer than the set-aside state

- **Found by** a fixer, a model, by reading. In the simulation, a displaced node that returned on an old copy of its SSD exited with the same message.
- **Cause.** The copy had no slot table of a disk that was added later.
- **Fix.** The node also records each disk that it can read before it joins, if the successor lists all of its own disks and that one is not among them.
- **Tests.** `TestReadmittedNodeTakesBackADiskThatIsNewerThanItsSSD`; `TestReadmittedNodeRefusesADiskOfItsSuccessor` for the guard.
- **Not covered.** Such a disk that is offline at the join, or a successor with a failed disk or an earlier release. The disk must then be erased.
