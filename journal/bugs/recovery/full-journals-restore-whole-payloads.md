# Two replaced SSDs got only some staged tiles back

- **Found by** the stability fixer, a model, in the simulation.
- **How it showed:** Seals were impossible, the journals were full, and two wiped nodes returned 20 s apart. Their journals filled, and two of four shards stayed degraded.
- **Cause:** Only the first new node had room. The plan gave it a fragment, and then replaced that by the whole payload, which added no copy and took three times the room.
  A voter also got a fragment only if it had room for the whole payloads of the batch.
- **Fix:** Fragments are planned first, by their own size. Whole payloads replace them only if that adds a copy.
- **Test:** `TestFullJournalsRestoreTwoReplacedSSDs`.
- **Cost:** None known. It was not tried on processes.
