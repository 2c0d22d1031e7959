# A torn write to a recycled extent counted as a corrupt journal

- **Found by** the core tester, a model, by reading.
- **Symptom.** In the journal's simulation, `Open` returned "more than 256 payloads are damaged", which sets the whole SSD state aside. A power failure suffices, on any number of nodes.
- **Cause.** If the first block of the new frame is not written, the extent's old frames stay current, and the other blocks destroy their released payloads. A scan cannot tell those from live ones, and saved each in a file of its own.
- **Fix.** The damaged payloads of an extent whose log is released share one file. No byte is dropped, and the leaders restore any that were live.
- **Test.** `TestTornFirstWriteToARecycledExtentIsNotCorruption`.
- **Cost.** That file's name has no payload IDs.
