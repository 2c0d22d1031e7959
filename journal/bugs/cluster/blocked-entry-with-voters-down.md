# An entry without room blocked its shard while voters were down

- **Found by** a developer, a model, in the simulation.
- **How it showed:** An append was lost, and other shards filled the followers' journals. With two voters down, the shard then committed nothing, not even a delete or a seal.
- **Cause:** The only remedy was a leader that lacks the entry, and every quorum included its holder.
- **Fix:** A replica that has refused admitted payloads for 2 s at one commit index takes them above its limit. Its journal must be under 15/16 full before, and its file system must keep room for the log and the index.
  The same holds for a leader's whole copy of a coded entry. No entry is dropped, and no message changes.
- **Tests:** `TestPayloadWithoutRoomDoesNotBlockTheGroupWhileTwoVotersAreDown`, and `TestPayloadOverflowIsBounded` for the limits.
- **Cost:** A journal can exceed `journal_size` by one append.

## Second fix: the proposer removes the entry (X36)

- **Left by the first:** a file system without that room, followers of an earlier release, and a journal over 15/16 full. Three tests were expected to fail.
- **Wrong assumption:** that the holder cannot know that the entry was never acknowledged. The leader that has proposed it does know, for its own term.
- **Fix:** after 3 s it steps down and campaigns. If it wins the very next term, no other leader lay between, and it removes the entry with `rewriteTail`, as for an undecodable one. No message or stored form changes.
- **Tests:** the three `TestPayloadDoesNotBlockTheGroupWhile…` now pass. They were not reproduced on processes.
- **Cost:** two elections. The writes in flight get an unknown outcome, and their retries are refused as full.
- **Proof for what remains:** if the proposer is one of the two that are down, the only live holder sees the same whether the entry was acknowledged or reached no one else.
  Removing it loses an acknowledged write in the first case: `TestInheritedPayloadWithoutFreeSpaceIsKept` fails if the term is not checked. Committing it without two more copies
  acknowledges a retry with one copy in the second. So the others must store it, and a full file system cannot. The limit of 15/16 is a choice, which keeps a journal within `journal_size` plus one append.
  A proposer that loses that one election is in the same position. docs/limits.md has the case.

## "A restart replays at most `journal_size`" (X41)

That sentence could not hold. A restart must replay all acknowledged writes, also after the operator has lowered the size. And a journal that is full can only be freed by the entry of a seal or a delete, which it must take first.
The guarantee now says what bounds the journal. At the default size, 15/16 plus one append is below `journal_size`.
