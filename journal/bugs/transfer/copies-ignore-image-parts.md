# A copy completed an image whose descriptor or named levels differed

- **Found by** a tester (a model), three times on real processes, without a fault.
- **How it showed:** `export` marked an image complete that was rewritten meanwhile. `import DIRECTORY` completed one that lacked a level or its `.dzi`. `import s3://` completed a Zarr with chunks of two scans in `s0/`.
- **Cause:** each verification compared only the tiles that the slide's state counts, which leaves out `S.dzi` and named directories.
- **Fix:** `image_parts.go` names the parts, and all three compare them in both directions. The manifest has their number as `image_part_count`. A plain import syncs both feeds before it reads states, because a part ends a completion up to 4 s later.
- **Cost:** one more listing of each Zarr at both ends, or one lookup of each descriptor, for each completion. Not timed. An earlier export has no `image_part_count`, so its missing parts are not noticed.
- **Tests:** `TestFollow/parts-export`, `/parts-import`, `/parts-follow`, `/parts-delete` and `/parts-partitions`.
- **A changed test:** `TestFollow/image-part` required the owner to complete an image whose stale descriptor the backup still had. It now uses an equal put of the descriptor, which ends the completion in the same way.

## The first fix waited for other partitions

A follower left the marker pending until another partition had deleted a part. A tester (a model) put a part at the backup only: no change named it, so `complete_until` stopped for good.
And a partition of a plain import left an image incomplete if it ran before the one with the delete. With `--delete`, the marker's partition now deletes such parts itself.
A follower does so as for a marker, only if the source still lacks the key after the delete's fence. Waiting for the owner's `complete_until` was rejected, since two pending markers would wait for each other.

The same tester then delayed such a delete with a retention of the backup. The image stayed incomplete after it had succeeded, since nothing compared it again.
Its directory is now among the protected ones of the marker's partition until then (`TestFollow/parts-delayed`).
