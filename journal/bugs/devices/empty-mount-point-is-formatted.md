# A node formatted the empty mount point of a disk

- **Found by:** a tester (a model), by reading. `join --may-format` and the Kubernetes manifest leave `may_format = true`, and only a sentence in the manual asked to change it.
- **Cause:** a missing file counted as a new disk. Stripes would be sealed onto the parent file system, and hidden by the next mount.
- **Fix:** the node records each disk's mount point, and refuses to create the file while a shorter mount point has its path. A replacement that is mounted at the same path is formatted as before.
- **Second find:** a tester of the fix showed that a container has the same mount point either way. The record now also has the root of the mount.
- **Left:** a node whose SSD is new has no record.
- **Test:** `TestNoDiskIsCreatedOnAnEmptyMountPoint`, `TestBindMountOfAnEmptyMountPointIsRecognized`.
