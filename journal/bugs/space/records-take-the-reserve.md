# Markers, new uploads and restores filled a full cluster to 100%

- **Found by** a tester, a model.
- **Showed as** disks at 100%, the reserves of compaction and checkpoints included. The cluster recovered after deletes.
- **Cause:** these writes seal nothing, but their records enlarge the checkpoints and their quota. The [refusal of empty tiles](versions-take-the-reserve.md) exempted markers, internal buckets and restores without a bound.
  It also refused the completion of a large object whose parts were stored, and skipped any batch that had one byte of content.
- **Fix:** `jobs/record_admission.go` classifies every mutation. New data (an empty tile, attributes, a new upload) is refused together with seals.
  A reference to stored content (a marker, a restored tile, a part, a large object) is refused from 97% full, which is below the reserve of compaction.
- **Tests:** `full_references_test.go`. With tiles of 6 KB without metadata, a full cluster restored nine tenths of all its tiles, and stayed at 95%.
- **Cost:** with 2 KB of random metadata and two shards, a full cluster refused the restore after 718 of 4,320 tiles. Each restored tile keeps its version, so the base would double, and that base already took 13% of the disks (`TestKnownBugFullClusterRefusesARestoreOfLargeRecords`).
  A cluster that a repair has taken to 97% refuses markers until space is freed.
- **Rejected on paper:** a quota for the restore of every tile, which would double the quota of each bucket with an undelete period. An allowance for each leader, which every election would renew.
- **Not covered:** the fill level does not show a full file system. There, references are refused only while the disks have lately refused a repair, a compaction or a checkpoint.
