# Full file systems in one rack stop all seals (open)

- **Found by** the tester of the rack fixes, a model, on processes. It was no regression.
- **How it shows:** In racks of 3, 3 and 2, both file systems of the last are full. Puts get "cluster is full", although six nodes are almost empty. Full capacity files lift the rack limit instead.
  With one full file system, `check-stop` approves the stop of its neighbour, with the same result.
- **Cause:** `getRackLimit` ignores `IsFileSystemFull`, so only four destinations remain.
- **Not tried:** Counting the mark there. It comes without warning, and one failed write sets it, so a briefly full file system would silently end the rack redundancy that `check-stop` has just approved. The refusal loses nothing.
- **Test:** `TestKnownBugFullFileSystemsOfOneRackStopAllSeals`.
