# A readmitted node refused its own disk

- **Found by** the tester of the operator's tools, a model, on real processes.
- **Symptom.** A displaced node joined under a new ID while one of its disks was not mounted. With that disk back, it exited: "it belongs to node 6, not to node 7".
- **Cause.** Disks with the former ID were relabeled only while set-aside state existed, which is seconds, because the successor's disks have that ID too.
- **Fix.** Before it joins, the node records which disks have a slot table in its set-aside state. It relabels those at any later time, and no others.
- **Tests.** `TestReadmittedNodeTakesBackADiskThatWasOffline`, `TestDiskOfTheSuccessorIsNotRelabeled`.
- **Not covered.** If the SSD is replaced before that disk returns, nothing shows whose it is, and it must be erased. Its chunks were rebuilt before the node joined.
