# A recovered parent served the keys of its healthy child

- **Found by** the operator tester, a model, on real processes.
- **How it showed:** A voter stopped, the shard split, and the parent's other SSDs were lost. During `recover --yes`, clients with a map from before the split read overwritten and deleted tiles of the child, and 49 acknowledged deletes had no effect.
- **Cause:** The surviving log had the range from before the split, and only the reconciliation at the end of the command narrowed it. Only puts compared the range with the map. After an interrupted command, the window had no bound.
- **Fix:** `findLeader`, which every request and relay passes, refuses in a recovered shard until the node's map has the term's generation (or was refreshed in the term) and the state's range does not exceed the map's. The leader narrows its range by itself, as its first split job, so the command no longer does. The history query already refused a range that includes the asking child.
- **Cost:** Such a shard refuses its own keys for one more commit, and clients retry. Each request to a recovered shard takes one binary search of the map.
- **Tests:** `TestRecoveredParentServesNoKeyOfItsChild`, with an interrupted command, and `TestRecoveredRangeNeedsACurrentMap`.
- **Rejected:** Intersecting the two ranges for each request. The sequencer, `ReadInRange` and the purge read the state's range themselves, so each would have needed the rule.
