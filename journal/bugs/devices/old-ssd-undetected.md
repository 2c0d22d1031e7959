# An old copy of an SSD voted while its witnesses were down (row 5)

- **Found by** the project's own records.
- **Symptom.** Nodes 4 and 5 are down, and 1 to 3 commit a put. Nodes 1 and 2 stop, node 3 returns on an earlier copy of its SSD, and 4 and 5 start. The tile is "not found".
- **Cause.** Only peers kept a node's journal position, and all that had heard the later one were down.
- **Fix.** While a group has only three live voters, each writes its position once a second into the label of a capacity disk, and checks it at its start. With a fourth live voter, every
  quorum has a peer that has heard it. The trailer is a multiple of the CRC's polynomial within one sector, so the label's checksum never changes, and earlier releases read it as before.
- **Second fix.** A replaced boot history accepted every position below its sequence. The journal now has the last 16 boots too, as the node's own entry in the record of positions.
- **Tests.** `TestOldSSDIsDetectedWithoutThePeersThatHeardFromIt`, `TestOldCopyThatHasPassedItsSequenceIsDetectedWithoutItsBootHistory`.
- **Cost.** With two voters down, 4 KiB a second on one capacity disk (350 MB a day) and one journal record, even while idle. A node whose boot history is lost
  between a boot of an earlier release and the next of this one can be taken for an old copy, if this release had run before.
- **Not covered.** A copy from the last 2 s before the node crashed, and a witness disk that is offline at the start.

## A copy from the last 2 s

`TestRecentCopyOfAnSSDIsDetectedWithoutThePeersThatHeardFromIt` is expected to fail, and `TestCopyOfAnIdleSSDIsDetectedAfterTwoSeconds` checks the bound.
If no capacity disk is written between the copy and the stop, the copy of the SSD is one of the whole machine, and the proof below applies. So a fix must write a capacity disk before each acknowledgement.
That was tried: `runCompletions` saved the position before each completion in a minimal quorum, and the test passed. But in the simulation, 300 single puts of 6 KB with two nodes down then wrote 2.08x their bytes to labels alone,
instead of 0.02x. It breaks the wear promise within two failures for the sake of a case with three, and every commit of the node would wait for a hung disk. It was not kept.

Two cheaper parts were (`TestRecentCopyOfAnSSDIsDetectedUnlessItsNodeCrashesAtOnce`):

- A node that stops cleanly with at most three live voters in a group ends its acknowledgements, and writes its position to every capacity disk.
- The records ended with the quorum, so the last second's writes were never recorded, however long the node ran on. One more record now follows.

## Costs that remain

- An idle node keeps writing (`TestKnownBugIdleNodeWritesItsCapacityDiskWhileTwoVotersAreDown`). Otherwise a copy of any age would pass after one put and a crash, unless that put waited for the disk.
- A boot of an earlier release is in no journal. Once the history is lost, it looks like a boot that an old copy has missed (`TestKnownBugBootOfAnEarlierReleaseIsRejectedAfterTheLossOfTheHistory`). Accepting it would undo the second fix.
  Three ways to tell them apart were examined by reading, and none built. Epochs: an old copy can have missed several boots, as a rollback can have several. A tag in this release's boot IDs: an old copy can have missed a boot of an earlier
  release too. A marker in the journal: version 2 copies the node's own positions unchanged, and rejects other kinds of record. The first two would accept an old copy, and the present rule costs one node's replicas.

## No fix exists for a copy of the whole machine

Take two runs. In both, nodes 4 and 5 stop at time t, and all disks of node 3 are copied then. In run A, nodes 1 to 3 stop at t too. In run B they first commit a put, and the copy is restored. Then 3 to 5
start. They have the same bytes and get the same messages in both runs. Run A has two failures and must answer "not found", so run B, which has three, does too.
`TestOldCopyOfAWholeMachineIsDetectedWithoutThePeersThatHeardFromIt` is expected to fail.

More witnesses in larger clusters need no code: a position goes to the members of all groups of a node, which on the ring are up to eight peers.

## Copies by file

The proof assumes equal bytes, but `cp` and `tar` also change a file's inode and birth time. A node records those of its journal's manifest. If they differ at a start, its replicas need three reports
in place of two, so one is from a voter that has seen any commit. Snapshots, `dd` and overwrites in place keep both, and stay a limit.
`TestOldFileCopyOfAMachineWaitsForAPeerThatHeardFromIt` covers it. The record was first named `journal-identity`, which every release takes for a damaged extent.

A file system without birth times, such as XFS version 4 or ext4 with inodes of 128 bytes, left only the inode number, which a copy may get again. That was found by reading.
The record now also has the inode's generation there. It is a suffix, so a record without one still matches, and an upgrade makes no node look copied. It is written only from level 4: a tester, a model, showed that a rollback otherwise looked copied, which stopped shards while two other nodes were down (`TestGenerationOfAJournalIsNotRecordedBeforeLevel4`).
`TestOldFileCopyWithTheSameInodesWaitsForAPeerThatHeardFromIt` loses a tile without the fix, and `TestFirstGenerationOfAJournalIsNoCopy` covers the upgrade.
On such an ext4, a real node kept its generation across a restart, and each of three copies had a new one. None of those copies got the old inode, so the loss itself ran only in the simulation.
