# An abandoned tar upload completed a later change of a slide that spans shards

- **Found by** the model that fixed the [late marker](marker-completed-a-later-change.md), in the simulation.
- **Cause:** The marker's leader sees only the time of the last change in each other shard. The archive's own tile replaced that time, and counted as its own.
- **Fix:** Before an upload that may be abandoned changes a part without the marker, that part's leader makes the marker's check itself, with its write history. If the check fails, it remembers the time that the upload is about to replace.
  The marker's leader reads that time with the part, and checks it too.
- **Rejected, not built:** Refusing such an upload's tiles would make parallel uploads of a client with a slow clock refuse each other. Refusing its marker after any change would refuse every retry too.
- **Cost:** One check of the history for each such write, only with an old signature or a passed deadline, and only for a slide that spans shards.
- **Still open:** The time is in memory, so a new leader between the tile and the marker lacks it (`TestKnownBugAbandonedArchiveCompletesALaterChangeUnderNewLeaders`). Storing it needs a field in the slide's record, which was not built.
- **Test:** `TestAbandonedArchiveCompletesNoLaterChange`, which was an expected failure.
