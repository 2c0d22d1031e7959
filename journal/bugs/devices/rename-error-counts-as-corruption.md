# An I/O error while the index opened counted as corruption

- **Found by** a tester, a model, by reading. Not shown on processes.
- **Cause.** Only an `fs.PathError` counted as an error of the device. A rename returns an `os.LinkError`, and a sync can return a bare errno, so one passing error would set an intact state aside.
- **Fix.** No errno but ENOENT means damage.
- **Test.** `TestErrorOfTheFileSystemIsNotCorruption`.
- **Cost.** None.
