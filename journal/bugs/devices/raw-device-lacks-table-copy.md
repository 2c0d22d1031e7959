# A raw device had no copy of its slot table for up to hours

- **Found by:** a tester, a model.
- **Showed as:** a scan of the whole device, after the SSD was lost within minutes of the format.
- **Cause:** the copy's area was erased by four chunks a second: 40 minutes for 20 TB, and 5 hours with chunks of 256 KiB.
- **Fix:** the erase has at most 4,096 parts, and pauses after each only for as long as it took.
- **Rejected:** writing the copy before the erase. Earlier releases take an area with a copy for erased, so a purge after a rollback would miss it.
- **Cost:** until the erase ends, it takes half of the disk's time, and a chunk write can wait for one part.
- **Not covered:** the window is shorter, not closed: twice the time to zero a thousandth of the disk. A restart begins it again, and `status` does not show it.
- **Test:** `TestLargeBlockDeviceGetsItsFirstTableCopyWithoutPauses`.
