# On ext4, small slides cost 2.15x by the kernel's count (open)

- **Found by:** the stress tester, a model.
- **Showed as:** 2.15x on the devices while `status` showed 1.71x. XFS took 1.75x.
- **Cause:** the capacity file is sparse, so the sync of each chunk commits about 20 KiB to ext4's journal.
- **Fix:** none, and none was tried. Preallocation would defeat `checkCleanBlocks`, and larger chunks would make small slides share segments.
- **Test:** `TestFileSystemJournalStaysWithinTheAmplificationLimit`, expected to fail. It is a model: it adds 20 KiB for each sync of the simulation, and gets 2.15x.
