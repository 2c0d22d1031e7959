# A repair never ended if its only spare nodes were full

- **Found by** the core tester, a model.
- **Symptom.** With ten large and two small nodes, half full, the stripes of a lost node stayed degraded for good.
- **Cause.** The small nodes filled up, but still counted as spares, so no stripe was narrowed.
- **Fix.** Below 85% full, a full node without a chunk of the stripe does not count.
- **Test.** `TestRepairNarrowsStripesWhoseOnlySparesAreFull`.
- **Cost.** Those stripes are rewritten whole, and stay narrow until a rebalance.
