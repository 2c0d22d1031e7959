# A follower copies again every tile of a plain import

- **Found by** a tester, a model.
- **How it showed:** 1,000 of 1,000 equal tiles were written twice.
- **Cause:** The import kept whole seconds, so the source seemed newer.
- **Fix:** If the content is equal and the copy has the whole second of the source, the attributes decide.
- **Test:** `TestFollow/imported`.
- **Cost:** One HEAD for each such tile in a comparison.
