# A deleted index manifest or table counted as healthy

- **Found by** the tester of the status fixes, a model.
- **Showed:** after `rm` of `index/MANIFEST-*` or `index/*.sst` on three of five nodes, the health was `ok`, and `unavailable` after a restart (P203). `rm index/LOCK`, which is harmless, suspended the nodes.
- **Cause:** the probe checked only `LOCK`.
- **Fix:** `Pebble.CheckPaths` requires the same directory and manifest file, and each live table. `LOCK` is not checked.
- **Failed attempt:** a check of the name alone accepted a copy of the manifest, while Pebble appended to the deleted file.
- **Tests:** `TestCheckPathsDetectsMissingRequiredFiles`, `TestCheckPathsAcceptsConcurrentCompactions`, `TestSSDProbeRequiresTheManifestButNotTheLock`.
- **Cost:** one listing of the index's directory for each probe.
- **Remains:** Pebble's empty `marker.*` files, and a table that another replaces, are not checked (`TestKnownBugCheckPathsMissesADeletedMarker`).
