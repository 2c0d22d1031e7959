# `unreadable` listed a large object that had been put again

- **Found by:** the operator tester, a model, on real processes.
- **Showed as:** a restored, readable object stayed listed for 2 s to over 20 s. The runbook advises to delete listed keys.
- **Cause:** the old pieces stay until a checkpoint has the overwrite, and each piece of a closed upload was listed under its key.
- **Fix:** the pieces of a closed upload are left out if the key is known not to refer to it.
- **Test:** `TestLargeObjectThatIsPutAgainIsNotListed`.
- **Cost:** two more reads for each listed upload. The health can stay `unavailable` with an empty list until that checkpoint.
- **Second fix:** in one run on processes, the health then stayed `unavailable` with an empty list for over 100 s. In the simulation that happens if the node that would free the pieces crashes, because the next sweep is 24 minutes away by default.
  The listing now queues each upload that it leaves out for the collector (`TestListingFreesUnreadablePiecesThatNoObjectUses`). That this was the cause of the run on processes is not confirmed.
