# A shard that became idle cut its slides into parts that shared a stripe

- **Found by:** the developers, models: `TestManyInterleavedSlidesKeepTheirSegments` failed for some schedules, and any change drew a new one.
- **How it showed:** after half of 16 interleaved slides had expired, up to 1.04 MB were dead beside 9.6 MB, against a limit of 10%. In 12 seeds, 8 left over 0.7 MB and 3 were over the limit.
- **Cause:** an idle shard lowers its threshold from the wide window, here 11 MB, to one stripe, and a plan saw only the oldest four thresholds. So each slide was sealed in up to three parts,
  and the last parts were too small for stripes of their own.
- **Fix:** the plans of an idle shard see the whole wide window. Each still seals about four stripes' worth, and the next takes the rest.
- **Result:** in 80 seeds, 79 leave no dead byte and one 0.16 MB.
- **Test:** `TestIdleShardSealsInterleavedSlidesWhole`. The old test keeps its limit.
- **Cost:** those plans read the index entries of the whole window, as the plans of an active shard do.
