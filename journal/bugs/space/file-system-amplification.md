# Small slides cost 2.15x on ext4 (F23)

- **Found by:** the stress tester, a model.
- **Showed as:** five nodes, slides of 40 tiles: the loop devices counted 2.15x, and `status` 1.71x.
- **Cause:** each chunk's sync commits an extent to the ext4 journal, about 20 KiB, and chunks went down to 64 KiB.
- **Fix:** the smallest chunk depends on the geometry: 256 KiB at 3+2, 120 KiB at 4+2, 80 KiB at 5+2, and 64 KiB as before from 6+2. The case now measures 1.73x. Compaction also leaves a margin, from the mean chunk size, so that its limit times (1 + 20 KiB / chunk) is at most 1.98. That margin has only a unit test; it was not measured on ext4.
- **Test:** `TestFileSystemJournalStaysWithinTheAmplificationLimit`, `TestCompactionLeavesAMarginForTheFileSystem`.
- **Cost:** at 3+2, slides under 768 KiB share segments. Under [journal pressure](larger-stripes-fill-journals.md), the old minimum applies. Small chunks get less compaction on XFS and raw devices too.
- **Not covered:** a `--chunk-size` below the default on ext4 (`TestFileSystemJournalOfSmallChunksStaysWithinTheAmplificationLimit`). `status` still lacks the file system's writes.

Preallocation was rejected without a run: the conversion of an unwritten extent is journaled too, and writing zeros first costs 1x.

**Failed attempt for small chunks:** in narrow geometries the smallest chunk became 7/8 of `--chunk-size`. With 128 KiB, the test went from 3.19x to 1.96x. But `TestPackStripeAcceptsAnyTileSize` failed,
and small slides lose their own segments, which is what a small chunk size is set for. Withdrawn. Below 100 KiB no packing helps: 5/3 × (1 + 20/100) is 2.0, and a seal cannot commit before its chunks are synced.
