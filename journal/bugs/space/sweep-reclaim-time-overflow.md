# A huge reclaim time made the catalog sweep run without a pause

- **Found by** a model, by reading.
- **Symptom and cause.** The time of the next pass was the current time plus `ReclaimTime`, which overflows near 292 years. A shortened reclaim time also had no effect until that pass.
- **Fix.** The sweeper compares the time since its last pass with the current setting.
- **Test.** `TestPauseBetweenPassesFollowsTheCurrentReclaimTime`. It fails with the sum in place of the difference.
- **Cost.** None.
