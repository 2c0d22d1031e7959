# Once the index had filled the SSDs, deletes were refused and nodes could not restart (F6)

- **Found by** the storage and stress testers, models (`storage/full_ssd_blocks_deletes_and_restart`, `stress/full_ssds_refuse_deletes`).
- **Showed** as failed reads and deletes, and as refusals that blamed the capacity disks.
- **Cause:** nothing refused puts by the SSD's free space, so the index took the last byte.
- **Fix:** an SSD is nearly full once its free space and its journal are below eight extents. Peers learn that from one bit of the journal's
  space, which earlier releases read as a full journal. A shard refuses every put while three of its voters are nearly full, so a quorum keeps that room.
- **Test:** `TestNearlyFullSSDsRefusePutsAndServeDeletes`.
- **Cost:** 128 MiB of each SSD at the default `journal_size`, and one `statfs` a second while the journal is written.
- **Not covered:** the room is not allocated. Another program, or the index on up to two voters of a shard, can take it, and such a node needs space to restart.
