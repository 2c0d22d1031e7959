# A corrupt fragment that the node had found was not restored (B6)

- **Found by** the storage tester, a model (`storage/corrupt_payload_not_restored`).
- **Showed** as two survivable failures with four fragments left. Two failures then lost the tile.
- **Cause:** the journal's cleaner dropped the fragment without telling replication.
- **Fix:** the journal has one function that drops a corrupt payload, and it calls `OnCorruptPayload`, which requests an audit.
- **Same kind:**
  - `VerifyPayload` kept counting a corrupt payload if the SSD had no room to set it aside. It is now unindexed first, and pins its extent until a move has set it aside.
  - A read that saw a checksum mismatch had no holder verify its fragment if other fragments completed the read. All live holders verify now.
- **Test:** `TestEveryDetectedCorruptFragmentIsRestored`, one subtest for each.
- **Cost:** one more round of calls for a read with a mismatch.
- **Failed attempt:** asking all holders in the second round changed nothing, because that round skipped completed reads.
