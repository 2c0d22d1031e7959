# In a partial partition, reads used a relay that was cut off too

- **Found by:** the history tester, a model.
- **How it showed:** 13 of 120 reads failed, although one node reached all others.
- **Cause:** a fetch tried one relay: any node that had answered it.
- **Fix:** a fetch tries up to five different relays.
- **Test:** `TestLeaderTriesAnotherRelay`.
- **Cost:** each failed relay adds a silence timeout to the read. Later fetches do not remember it.
