# A lost batch of the audit log hid the gaps in it

- **Found by** reading the code, and reproduced in a unit test by a developer, a model.
- **How it showed:** Node 1 had recorded the crash of node 2 in a batch that a forced recovery lost, or that was discarded. A query of the time before that crash then had neither node 2's last records nor a gap.
- **Cause:** The gap that replaces a batch started at the last stored batch of its own node. A batch of acts can have the gap of any node or recovery, which starts earlier.
- **Fix:** A query extends the replacement of a batch of acts to its own start. That includes the replacements which earlier releases have stored.
- **Cost:** Every query of an earlier time shows that gap until it expires.
- **Test:** `TestGapForALostBatchOfActsCoversTheGapsInIt`.
- **Left:** If a recovery undoes the put of such a batch, no key remains. The recovery's own gap then starts two intervals before the printed time, which can be after the start of the lost gap. This is [fixed now](second-recovery-hides-audit-gap.md).
