# Each leader change reset the checkpoint lag

- **Found by:** the tester of the operator's tools, a model.
- **Showed as:** with a leader change every 0.4 T, overwritten segments were still stored after 2 T, and `status` showed a lag of 11 s in place of 80 s.
- **Cause:** only the leader's memory had the start of the lag.
- **Fix:** every replica stores the time of the first write that the checkpoint lacks, in a trailing field that version 2 ignores.
- **Test:** `TestRestartsDoNotProlongTheWaitOfOverwrittenSegments`.
- **Cost:** about 10 bytes in a record that is rewritten anyway.
