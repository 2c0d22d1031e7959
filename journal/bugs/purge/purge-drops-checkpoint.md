# A purge with a node down deleted the only checkpoint

- **Found by:** the recovery tester, a model.
- **Showed as:** after the loss of every SSD, `recover` found "no readable checkpoint of the cluster map".
- **Cause:** if no stripe could be written, a purge committed an empty manifest, which freed all parts.
- **Fix:** the checkpoint stays until its successor is committed. With three or four usable nodes, parts are written as 1+2 or 2+2. If no base can be written, the purge fails.
- **Test:** `TestPurgeWithANodeDownKeepsACheckpoint`.
- **Cost:** a purge fails on disks that are too full for a base. Narrow parts take up to 3 bytes for each byte.
