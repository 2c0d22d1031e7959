# A restore just after a restart of all nodes reports intact tiles as `unknown` (open)

- **Found by** a tester, a model, on processes: after each of 6 restarts of seven nodes, and in 1 of 3,183 plans while one or two nodes at a time restarted.
- **Showed as** a refusal. The keys stay, the command names them, and a repetition succeeds.
- **Likely cause (read):** a shard serves before the control group has the nodes' new `StorageEpoch`. `MarkLostItems` then counts unverified chunks as missing.
- **No fix was tried.** It was found in the last minutes. The tester suggested `StatusUnavailable` while the deciding chunks are unverified, as in `collectBrokenSegments`.
- **Test:** `TestKnownBugRestoreJustAfterAColdStartReportsIntactTilesAsUnknown`, expected to fail.
