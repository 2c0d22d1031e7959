# A full SSD was reported as full capacity disks

- **Found by:** a tester, a model, as a lead.
- **Showed as:** with one of five SSDs full, `status` and the reason of `check-stop` said that the capacity disks were full.
- **Cause:** a node whose SSD has no room for its slot tables refuses chunks with `chunkstore.ErrFull`, like one with full disks.
- **Fix:** while writes are refused and a node reports a full SSD, a problem that names it precedes the refusals.
- **Test:** `TestRefusalOfWritesNamesAFullSSD`.
- **Cost:** none. The refusals themselves, also a client's, still have the text of `chunkstore.ErrFull`; telling them apart needs a new status on the wire.
