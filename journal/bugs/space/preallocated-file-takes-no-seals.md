# A preallocated capacity file took no seals, and a file system without a size no puts

- **Found by** the tester of the storage fixes, a model. Both were regressions, and in no release.
- **Showed** as "capacity disks are full" on empty files that `fallocate` had given 95% of their file systems, and as "SSDs nearly full" on a tmpfs with `size=0`.
  A FUSE file system without `statfs` failed its disk.
- **Cause:** the reserves of bugs/space/full-file-system-never-reclaims.md and bugs/space/full-ssds-refuse-deletes.md looked only at the free blocks of `statfs`.
- **Fix:** blocks that the file has allocated and no slot uses count as free. A file system that reports no size, or lacks `statfs`, has no limit.
- **Tests:** `TestPreallocatedFileThatFillsItsFileSystemTakesSeals`, `TestFileSystemWithoutASizeIsNotFull`.
- **Cost:** one `fstat` for each chunk write.
