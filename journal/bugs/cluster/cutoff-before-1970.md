# A rule of 100 years expires a tile dated 1970 (A17)

- **Found by** the S3 tester, a model.
- **How it showed:** The first round deleted a tile whose time was 0.
- **Cause:** A cutoff before 1970 was raised to 1 ms, because 0 means no cutoff.
- **Fix:** Such a cutoff sends no request.
- **Test:** `TestCutoffBefore1970DeletesNothing`.
- **Cost:** None.
