# An abandoned tar upload completed a later change of a slide that spans shards

- **Found by** the model that fixed the [late marker](marker-completed-a-later-change.md), in the simulation.
- **Cause:** The marker's leader sees only the time of the last change in each other shard. The archive's own tile replaced that time, and counted as its own.
- **Fix:** Before an upload that may be abandoned changes a part without the marker, that part's leader makes the marker's check itself, with its write history. If the check fails, it remembers the time that the upload is about to replace.
  The marker's leader reads that time with the part, and checks it too.
- **Rejected, not built:** Refusing such an upload's tiles would make parallel uploads of a client with a slow clock refuse each other. Refusing its marker after any change would refuse every retry too.
- **Cost:** One check of the history for each such write, only with an old signature or a passed deadline, and only for a slide that spans shards.
- **Test:** `TestAbandonedArchiveCompletesNoLaterChange`, which was an expected failure.

## New leaders, and long archives

That time is in memory, so a new leader between the tile and the marker lacked it. A wider test showed the same for a slide in one shard: after a new leader before or after the tile, and after more than 256 writes of the archive.

- **Fix:** The marker's own leader also makes the check before the tiles, and remembers the call if it fails. A leader cannot know what an earlier one has noted, so it refuses the marker of such an upload if the slide may have changed in an earlier term since the call began.
- **Rejected:** a stored time in the slide's record. Small slides have no record, and the refusal needs no stored form. The first version refused after any earlier term's change since the signature, which would have stopped a slow clock's archives for its whole skew.
- **Cost:** an archive with a marker, and with an old signature or a passed deadline, gets one 503 if a leader of its slide changes during its tiles.
- **Limits:** only the first 16 slides of a write are checked before their tiles. The others rely on the last 256 changes, as before.
- **Tests:** `TestAbandonedArchiveCompletesNoChangeOutsideTheHistory`, `TestArchiveWithASlowClockCompletesANewSlideUnderNewLeaders`.
