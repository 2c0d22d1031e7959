# `inspect disk --verify` passed a disk with destroyed headers (B19)

- **Found by** the maintenance tester, a model (`maintenance/inspect_disk_misses_damaged_chunks`).
- **Showed** as exit code 0, with five chunks left out.
- **Cause:** the command checked only chunks with a valid header.
- **Fix:** in a file, data that is not zero and in no chunk fails the command. On a raw device, freed chunks leave such data, so the output says what is not verified.
- **Test:** `TestInspectDiskReportsADestroyedChunkHeader`.
- **Cost:** a second pass over the headers.
