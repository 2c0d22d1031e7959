# Health stayed `ok` with a deleted marker, a replaced table or a read-only disk (K16)

- **Index:** `CheckPaths` requires both markers, and each live table's inode and size. Inodes are recorded by Pebble's events, since a record at the first check would miss a
  replacement before it. An overwrite of equal size is left to the checksums of reads and the daily scrub.
- **Capacity disks:** the label is rewritten daily, and at once if a write of zero bytes fails. Failing the disk, as a failed chunk write does, would close it, and a fault that makes
  many idle disks read-only would then end all reads. So it takes the state of a deleted file: its chunks count as missing, and stay readable.
