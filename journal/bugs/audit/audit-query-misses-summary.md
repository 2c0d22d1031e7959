# `audit --slide S1.dzi` omitted the summary with its read

- **Found by:** the access tester, a model.
- **How it showed:** The summary had the prefix `S1_files/`, and the query printed nothing.
- **Cause:** `matchesSlide` compared a prefix only with the key, not with the key's slide.
- **Fix:** It compares both.
- **Test:** `TestFilterSelectsWholeNamesAndWhatMayIncludeThem` in `internal/monitoring/auditlog`.
- **Cost:** None.
