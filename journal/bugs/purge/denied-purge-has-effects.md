# A denied purge had erased retained tiles, or aborted uploads

- **Found by:** a tester (a model), with `protection/denied_purge_erases_retained_tiles` and `refused_purge_aborts_uploads`.
- **Cause:** the lock and the verbs for large objects were checked only by the steps that needed them, after other steps had run. One denial was even ignored on purpose.
- **Fix:** `checkPurge` asks every shard first (`MethodCheckPurge`, level 4), and says whether the selection has uploads or pieces. The special case is gone. A denial after that check, by a hold that has just been set, is `ErrUnknownOutcome` too.
  Below level 4 the first denial is returned, and a later one has that honest error.
- **Cost:** two listings for each prefix and one call to each shard. A credential without `read` can no longer purge retained large objects, as the manual always said.
- **Test:** `TestDeniedPurgeChangesNothing`, over all 32 combinations.
