# An entry without room blocked its shard while voters were down

- **Found by** a developer, a model, in the simulation.
- **How it showed:** An append was lost, and other shards filled the followers' journals. With two voters down, the shard then committed nothing, not even a delete or a seal.
- **Cause:** The only remedy was a leader that lacks the entry, and every quorum included its holder.
- **Fix:** A replica that has refused admitted payloads for 2 s at one commit index takes them above its limit. Its journal must be under 15/16 full before, and its file system must keep room for the log and the index.
  The same holds for a leader's whole copy of a coded entry. No entry is dropped, and no message changes.
- **Tests:** `TestPayloadWithoutRoomDoesNotBlockTheGroupWhileTwoVotersAreDown`, and `TestPayloadOverflowIsBounded` for the limits.
- **Cost:** A journal can exceed `journal_size` by one append.
- **Not covered:** A file system without that room, followers of an earlier release, and a journal that is over 15/16 full already
  (`TestKnownBugPayloadBlocksTheGroupWhileTwoVotersAreDownAndJournalsExceedLogLimit`; `TestKnownBugPayloadBlocksTheGroupWhileTwoVotersAreDownAndFileSystemsLackRoom`).
  A payload above that limit would take the journal past its capacity, where the log records of every shard wait. The blocked entry was not reproduced on processes.
  A follower of an earlier release drops the append, which this release cannot change. `TestKnownBugPayloadBlocksTheGroupWhileTwoVotersAreDownAndFollowersRunAnEarlierRelease` gives the followers that rule.
