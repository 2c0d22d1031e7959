# A split stayed pending while the journals were full

- **Found by** a developer, a model, in the simulation (row 33).
- **How it showed:** With four of five nodes, nothing is sealed. A split began, puts filled the journals, and its child stayed pending.
- **Cause:** A split copies the staged tiles, and nothing kept room for those copies.
- **Fix:** While the journals are under pressure and seals are impossible, no split starts, and the puts of a shard wait for its running split.
- **Test:** `TestSplitDoesNotStayPendingOnFullJournals`. All five fill levels fail without the fix.
- **Cost:** In that state, a hot shard does not split, and a slow split makes its shard refuse puts from half of `journal_size`.
- **Not covered:** The puts of other shards can still take the room during the copy.
- **Failed attempt:** the copy's share of the journal went from 13/16 to 14/16, the limit of payloads that are already admitted. `TestKnownBugSplitStaysPendingIfAnotherShardFillsTheJournals` still had a pending split.
- **Proof for a split that copies:** puts may fill 12/16. A child of the only busy shard copies half of that, which makes 18/16 on five nodes. Without a seal nothing frees it, and the shard refuses puts whether it splits or not.
