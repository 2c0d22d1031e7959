# A multipart completion replaced a readable object with an unreadable one

- **Found by:** the tester of the recovery fixes, a model, by reading. The second tester, a model, reproduced it.
- **Showed as:** three of five machines were replaced while an upload was open. After `recover`, its completion returned 200 and replaced the key's readable object. The GET then returned 503 (2 of 2 runs).
- **Cause:** the completion looked for lost staged pieces, but not for sealed pieces whose stripe lacks more chunks than its parity.
- **Fix:** the leader's listing of pieces marks those as lost too, so the completion gets `InvalidPart`. Chunks on nodes that are expected back do not count, so a short outage fails no upload for good.
- **Test:** `TestCompletionWithAPartOnBrokenStripesIsRejected`.
- **Cost:** one check of a stripe's chunks in memory for each listed piece; not measured.
- **Second fix:** a new leader took unverified chunks for intact. It now asks their nodes, and the commit gets a refusal (503) while too few confirm them (`TestUnverifiedChunksDoNotCountAsIntact`).
- **Not solved:** a leader of version 2 does not mark the pieces.
