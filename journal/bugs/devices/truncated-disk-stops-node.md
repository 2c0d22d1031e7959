# One truncated capacity file kept the node from starting (F17)

- **Found by** the storage tester, a model (`storage/truncated_disk_stops_node`).
- **Showed** as exit code 1, "capacity disk is refused", with a file of 1 MiB.
- **Cause:** a size below one chunk counted as a configuration error, also if it came from the file.
- **Fix:** an existing file without a valid label that is too small fails only its disk.
- **Test:** `TestTruncatedDiskDoesNotPreventTheStart`.
- **Cost:** none.
