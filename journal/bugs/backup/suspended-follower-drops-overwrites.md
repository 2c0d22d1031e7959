# A suspended follower drops overwrites if the source's clock is ahead

- **Found by** a model that read the code.
- **How it showed:** A version that was dated in the future was refused as possibly older, and never tried again.
- **Cause:** A suspension ignores each such refusal.
- **Fix:** The key is pending until its time has passed.
- **Test:** `TestOnlyAPastVersionIsKeptAsNewer`.
