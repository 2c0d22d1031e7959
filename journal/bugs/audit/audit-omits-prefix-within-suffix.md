# `audit --slide S1` omitted the purge of the prefix `S1_`

- **Found by:** the tester of the clients' fixes, a model.
- **How it showed:** a listing, a partial purge and a partial hold of `S1_` were all missing from the query for `S1`, although they select `S1_files/`.
- **Cause:** a record's prefix was compared only with the queried name, not with `S1.dzi` and `S1_files/`, which the name selects too.
- **Fix:** it is compared with each key and directory of the scope. That replaces a special case of the [previous fix](audit-omits-acts-on-slide-directory.md).
- **Test:** `TestFilterSelectsWholeNamesAndWhatMayIncludeThem`.
