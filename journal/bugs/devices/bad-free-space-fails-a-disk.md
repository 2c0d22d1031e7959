# A bad region in the free space of a raw device failed the whole disk at its next start

- **Found by** the storage tester, a model.
- **Symptom.** A chunk with 512 KiB of bad sectors was rebuilt and freed, and `health` was `ok`. After a crash of all nodes, of which two did not return, 13 of 70 tiles were unreadable.
- **Cause.** A raw device zeroes only the header of a freed slot. `checkCleanBlocks` took a read error in free space for a stale slot table, and the rebuild gave up after 64 bad sectors.
- **Fix.** On a raw device the spot check treats a bad sector like a destroyed header, as the rebuild does. In a sparse file it is data outside the table, and still causes a rebuild.
- **Test.** `TestBadRegionInFreeSpaceOfABlockDeviceDoesNotFailTheDiskAtItsStart`.
- **Cost.** A start reads each of at most nine sampled blocks three times if it is bad. Such a block cannot show that the table is stale.
- **Not covered.** A rebuild that has another reason, such as a lost SSD or an unreadable slot of an interrupted write, still fails the disk after 64 bad sectors. `status` shows that, and nothing is discarded.
