# Each retry of a large object that did not fit rewrote all free space

- **Found by:** the stress tester, a model.
- **Showed as:** 8 refused retries of 400 MiB wrote 1,751 MiB to disks of 960 MiB.
- **Cause:** pieces were sealed until the disks were full, and then freed.
- **Fix:** `Object.ExpectedSize` is compared with the map's fill levels before the first piece. These are coarse, so a client also remembers for 30 s a size that has filled the disks. Health stays `ok`, because smaller writes fit.
- **Test:** `TestLargeObjectThatCannotFitWritesNoStripe`.
- **Cost:** near a full cluster, a large object can be refused although it would just fit, and for up to 30 s after space has returned.
- **Left:** content of unknown length is written until the disks are full.
