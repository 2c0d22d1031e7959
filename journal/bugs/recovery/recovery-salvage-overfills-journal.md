# `recover` failed with "staging is full" on every run

- **Found by:** the recovery tester, a model.
- **Showed as:** set-aside journals of about 110 of 128 MiB could not be salvaged, so no shard was recovered.
- **Cause:** the salvage copied released payloads too, and stopped at 13/16 of the journal, although a journal admits 14/16.
- **Fix:** it skips the payloads that the intact index beside the journal has released, and may fill 15/16.
- **Test:** `TestRecoverySalvagesOnlyRetainedPayloads`.
- **Cost:** one more read of each set-aside index.
