# A node hold fired `StripesealRepairStalled`

- **Found by:** a tester, which is a model, by reading the rule.
- **How it showed:** in `promtool test rules`, a node that is held and down fires the critical alert after 75 minutes. A repair delay of that length does too.
- **Cause:** the rule took every degraded segment for one that is due for repair.
- **Fix:** it is silent while a node has been down, and not lost, for 15 minutes. A shorter restart does not reset it.
- **Cost:** a real stall during a hold raises only `StripesealDegraded` and the alerts of its cause, until the hold ends. Telling the two apart needs a count of due segments in the shards' reports.
- **Test:** "repair is not stalled while a node is held" in `test/deploy/alerts_test.yml`.
