# Damage to the last second of three journals passed for torn writes (rows 17 and 68)

- **Found by** the project's own records.
- **Symptom.** Three nodes commit a put and crash, and the last frame of each is damaged. The tile is "not found".
- **Cause.** The manifest confirmed a frame up to 1 s after its acknowledgement. Until then, any bad checksum meant a torn write.
- **Fix.** A frame with an uncommitted entry is acknowledged only after a second write, of the manifest, has confirmed it. Any damage to its log is then `ErrCorrupt`, and the node does not vote.
  A frame that the manifest lacks was never acknowledged, so it is still dropped, and a power failure needs no operator.
- **Tests.** `TestDamageToTheLastFrameOfThreeJournalsIsDetected`, `TestDamageToTheLastFramesAfterAPowerFailureIsDetected`, `TestLostEndOfTheJournalIsCorruption`.
- **Cost.** One sync and 4 KiB for each group commit. In the simulation, a journal at the peak share writes 48% more (18.9 MB for 12.8), and `TestWriteCost` has 4.11x and 3.66 ms for 3.44x and 3.41 ms.
  On eight throttled RAM-backed nodes at the peak share (`wear.sh`, three alternating runs of 15 s, busy machine), journals write 2.75x (2.73 to 2.76) for 1.92x (1.92 to 1.93). The put p50 is 6.7 to 6.9 ms for
  5.9 to 6.2, and the p99 15 to 17 for 12 to 14. With one client they write 7.55x for 4.11x (one run). Capacity bytes are unchanged. All devices of 24 nodes write 4.10x (4.06, 4.10 and 4.56 at load averages of 40 to 150) for version 2's 3.40x (one run), which misses the target of 3.4x.
  Batches write 3.25x, which misses 3.2x. At 2 puts a second, the SSDs write 19x.
- **Not covered.** Votes and a new leader's empty entry are confirmed within 1 s, as before. The other voters' reports guard those.

## Options

| Option | Result |
|---|---|
| Not voting after a dropped frame | A sector that was never written and one that was destroyed can have the same bytes, and a power failure tears the same entry on all voters. No quorum would return. So nothing but a second write is complete. |
| Confirming only while three voters are live, and correcting one bad byte by a second CRC | Built (c3037e1), and costs nothing in a healthy cluster. One bad sector on each node after a power failure still gave "not found". Removed. |
| Confirming votes and empty entries too | An election on SSDs that take 400 ms exceeded 5 s. |
| Waiting for the next frame instead of the manifest | Reasoned: it writes nothing more, but one bad region covers both frames. |
