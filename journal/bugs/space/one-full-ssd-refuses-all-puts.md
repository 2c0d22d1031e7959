# A node that started on a full SSD made all shards of five nodes refuse puts

- **Found by** a tester, a model, as a regression of bca66baf. Before it, such a node did not start.
- **Showed** as `cluster is full: ... capacity disks are full`, with the disks 0.1% full. With the node stopped, puts were staged.
- **Cause:** the node could not write its slot table, and refused each chunk with `ErrFull`. Four other nodes cannot take a stripe, so the seals failed with `ErrFull`, which refuses puts at once.
- **Fix:** a chunk write that has a slot but cannot record it returns `errSSDFull`. The shards stage puts and retry the seal. A disk without a free slot still returns `ErrFull`.
- **Tests:** `TestFullSSDIsNotReportedAsFullCapacityDisks` and `TestPutsAreStagedAfterOneOfFiveNodesRestartsOnAFullSSD`. `TestNoSpaceIsNotAFailure` expected `ErrFull` for a full SSD, which is the bug, and now expects `errSSDFull`.
- **Rerun:** on a saturated machine, the tester's script passed with and without the fix, mostly before any seal was due. With tiles of 20,000 bytes, 2,700 of 3,000 puts were refused without the fix, and none with it (two runs each).
- **Cost:** the other nodes write the chunks of seals that cannot finish: 85 and 88 MiB for 58 MiB staged in those runs. They repeat that while the SSD is full: about 1.1 MiB/s in all, for 8 idle shards with 18 MiB staged.
  Once the SSD had space, the cluster sealed and was healthy within 10 s. Stripe writers and readers treat the node as failing after each refusal.
- **Open:** that wear. `TestKnownBugSealsBesideAFullSSDExceedTheAmplificationLimit` is expected to fail.
- **Not done:** the cluster map does not say that an SSD is full, so `ChooseGeometry` still counts the node. The staging limit of a shard is therefore not raised, as it is for a stopped node.
