# Compaction and purges put long-sealed tiles back on the SSDs

- **Found by:** the developer of checkpoints, a model.
- **Showed as:** in the simulation, the nine survivors of a segment were lost with the SSDs.
- **Cause:** survivors that filled no stripe returned to staging, which no checkpoint has.
- **Fix:** they get a stripe with smaller chunks, as in a rebalance.
- **Test:** `TestRewrittenSurvivorsOutliveEverySSD`.
- **Cost:** up to 4 KiB of padding for each chunk of that stripe.
- **Limit:** the last piece of a large object is staged like any other tile until a seal takes it.
