# Followers in both directions delete new tiles at both sites

- **Found by** a tester, a model.
- **How it showed:** 421 to 447 of 900 acknowledged tiles were gone at both sites. A follower into its own empty source copied without end.
- **Cause:** Nothing told a follower what its source follows. One cluster was recognized only by a shared tile.
- **Fix:** Each record lists its origins, which the source returns for `?origins`. A follower whose destination is among them, or overlaps its source, exits. It asks before its claim, in each round, and again after it has saved new origins.
- **Test:** `TestFollow/cycle`.
- **Cost:** One request to the control leader of the source in each round. A source or a follower of an earlier release reports no origins.
