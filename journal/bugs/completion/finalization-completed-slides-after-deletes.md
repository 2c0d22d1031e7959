# `upgrade finalize` completed slides whose tiles had been deleted

- **Found by:** a review of the code, and reproduced by the tester of the operator's tools. Both were models.
- **How it showed:** Slides that had lost one tile or all tiles after their markers, at feature level 2, were `completed` afterwards.
- **Cause:** The migration inferred a completion from modification times, which show no delete.
- **Fix:** At level 4 it infers none. A marker that is put during the migration gets its record at once, so that it counts, and so that a later delete ends it.
- **Cost:** Intact slides from version 2 need their markers again. A marker of a slide that spans shards is refused until the other shards have migrated. Slides that version 3.0 has already migrated keep their states.
- **Test:** `TestMigrationOfLevel4CompletesOnlyTheMarkersOfThatLevel` in `internal/shard/state`.
