# Small multipart overwrites of a Go client without `read` wrote 2.9x

- **Found by** a tester, a model.
- **Cause:** the completion copies a small part into a tile, which needs a read. Without one it stored an object of one piece, and each overwrite with that forced a seal and a checkpoint.
- **Fix:** the `Part` that `UploadPart` returns keeps the content of a single piece. The completion uses it if its read is denied. 200 overwrites of 20 KB now write 1.81x.
- **Rejected:** letting `write` read pieces, which would reveal the uploads of others.
- **Cost:** the Go client copies the first 256 KiB of each part. A `Part` from `ListParts` has no content, so its completion works as before.
- **Test:** `TestSmallMultipartOverwritesWithoutReadAccessStayWithinTheAmplificationLimit`. It had 40 overwrites, and then measured 2.34x also for a credential with `read`, because its window included the seal of earlier tiles. It now has 200.
  `TestOnlyPieceOfAnOverwriteIsCheckpointedBeforeItsCommit` now lists its parts, to keep reaching the old path.
