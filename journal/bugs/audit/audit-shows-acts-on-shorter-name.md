# `audit --slide study-10` showed the hold and the purge of `study-1`

- **Found by:** the clients tester, a model.
- **Cause:** the query took every record with `is_prefix` for a literal prefix.
- **Fix:** it honors a hold's `is_partial`, and the new `is_whole_name` in the detail of a purge and its receipt.
- **Tests:** `TestFilterSelectsWholeNamesAndWhatMayIncludeThem`, `TestAuditQueryOmitsThePurgeOfAShorterName`.
- **Cost:** none.
- **Not covered:** purges that an earlier release has recorded, or that a hold has refused, have no such detail, and still match.
