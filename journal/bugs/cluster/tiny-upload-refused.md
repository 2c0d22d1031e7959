# A fast upload of tiny tiles is refused for overload (open)

- **Found by** a developer, a model, while filling a fleet (fleet-through-s3.md): 1.3% of the tiles were refused, once for 9 s in a row.
- **Cause:** Admission stops entirely while an index is behind with its compactions, and a request waits only about 5 s. The refusal is clear, and nothing is lost.
- **Failed attempt:** Larger reads in compactions (snapshots.md). Slowing the writers before the index stalls was not tried.
- **Test:** `TestKnownBugUploadIsRefusedWhileIndexesCompact`. It injects the overload, because the simulation has no LSM tree; so it does not show that an upload causes one.
- **Also:** If the put needs a catalog entry, the refusal begins with "too few nodes are reachable", and names the full queue only at its end.
