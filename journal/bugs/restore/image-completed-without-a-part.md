# A restore completed an image without its descriptor or its pixels, and hid purged keys

**Found by** a model tester, in the fix for completions. The exit code was a known gap.

**Showed as** `S_files/` completed with `S.dzi` unknown or purged, and as a Zarr image completed after the purge of its only level, with exit code 0.

**Cause.** A slide's record covers one locality. A descriptor and a named level are in others, often in other shards. A purge erases the keys, so no count had them.

**Fix.** A restore limit also has the time of the oldest purged tile and the hashes of its prefix's directories (level 4). Each leader reports whether a limit may overlap the selection, and the
command then fails. Before the marker of a Deep Zoom or Zarr slide, the client asks the same about the descriptor or the image.

**Failed on the way.** Taking any partial prefix that starts with a purged whole name for an overlap: the model showed that the purge of `case-1` then failed restores of `case-10_files/1`.
Hashes of the purged tiles' own directories would be exact, but would let anyone with the SSDs confirm names that the purge's prefix does not have.

**Cost.** After a purge of a wider prefix, a restore to a time before its last erased change fails, and completes no Zarr image, even if only other slides were erased. One more dry run for each image in that case.

**Tests.** `TestRestoreCompletesNoImageThatLacksAPart`. The model accepts an absent key only if the restore has reported a purge, and that report only after one.

**A descriptor that was added later.** A tester, a model, saw a restore of `S_files/` complete the slide beside an `S.dzi` that had not existed at `--as-of`. The check counted only a descriptor to restore, not one to delete.
`TestRestoreCompletesNoSlideBesideALaterDescriptor` shows it.
