# `audit --slide S1_files` omitted the hold of `S1`

- **Found by:** the tester of the backup fixes, a model. No release has the bug.
- **How it showed:** the query printed nothing, while that for `S1_files/` printed the hold.
- **Cause:** the [fix for shorter names](audit-shows-acts-on-shorter-name.md) took the queried name only for a key.
- **Fix:** a name also counts as a directory. So `--slide S1` now shows an act on `S1_files` too.
- **Test:** `TestFilterSelectsWholeNamesAndWhatMayIncludeThem`.
