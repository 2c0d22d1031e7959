# A purge missed the residue on an old copy of a raw device (row 49)

- **Found by** the simulation, for sparse files; the raw case stayed open.
- **Symptom.** A chunk is freed, the device copied, a purge run, and the copy restored. No later purge erases the chunk's data.
- **Cause.** The table records the blocks as erased, and the copy has every header that the table expects.
- **Fix.** The label and a file on the SSD both count the erases. If the label is behind, the next erase covers all unused blocks.
- **Test.** `TestEraseCoversAnOldCopyOfABlockDevice`.
- **Cost.** Two small synced writes for each erase of a raw device.
- **Not covered.** Earlier releases count no erase. The data stays until the next purge.
