# A capacity file above its file system's size hid the fill level

- **Found by:** a tester, a model.
- **Showed as:** a fill level of 0.1% and no warning when uploads began to fail.
- **Cause:** the capacity was the size of the sparse file.
- **Fix:** `Store.MeasureDisks` limits each disk to its chunks plus its share of the file system's free space. `status`, the metrics, the forecast and the checks of a drain use that.
- **Failed on the way:** keeping the disk's used bytes showed an empty cluster as 99% full, because they include the sparse area of the table's copy.
- **Not covered:** the map keeps the file's size, since a figure that varies with other files would keep changing it. So a node's `fill_percent` and the placement of chunks do too. `join` does not refuse such a size.
- **Test:** `TestMeasuredCapacityIsLimitedByTheFileSystem`.
