# After the capacity file system had filled, scattered deletes freed nothing (F7)

- **Found by** the storage and stress testers, models (`storage/full_file_system_never_reclaims`, `stress/full_file_system_never_reclaims`, `stress/full_local_cluster_loses_leaders`).
- **Showed** as "cluster is full" with 92% of the tiles deleted. With the journal on the same file system, shards lost their leaders.
- **Cause:** the reserve counted only slots of the sparse files, so seals took the file system's last block.
- **Fix:** a chunk write checks the file system's free space. Seals leave a tenth of it, up to 256 MiB, and each higher reserve level half as much.
- **Test:** `TestFullFileSystemKeepsRoomForCompactionAndTheJournal`.
- **Cost:** that space, and one `fstatfs` for each chunk write.
- **Not covered:** the reserve is not allocated. If another program or an earlier release has taken it, compaction needs a whole segment deleted or room made from outside.
