# `unreadable` listed a large object that had been put again

- **Found by:** the operator tester, a model, on real processes.
- **Showed as:** a restored, readable object stayed listed for 2 s to over 20 s. The runbook advises to delete listed keys.
- **Cause:** the old pieces stay until a checkpoint has the overwrite, and each piece of a closed upload was listed under its key.
- **Fix:** the pieces of a closed upload are left out if the key is known not to refer to it.
- **Test:** `TestLargeObjectThatIsPutAgainIsNotListed`.
- **Cost:** two more reads for each listed upload. The health can stay `unavailable` with an empty list until that checkpoint.
