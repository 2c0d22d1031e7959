# `import`, `export` and the follower give slides the wrong state

- **Found by** a tester, a model.
- **How it showed:** A slide that had changed since its marker was `completed` in its copy, permanently. An import completed a slide with tiles of two scans. Under a retention, the backup's states were wrong in both directions.
- **Cause:** A copied marker completed whatever the destination had. The follower ended a completion by writing an equal tile again, which a retention ignores.
- **Fix:** One routine copies the markers of an import and of a follower. It reads the slide's state in both stores, compares keys and ETags, reads both states again, and sends the destination's version with the marker. Any other marker is stored as one that completes no slide. An export records that in its manifest, from the slide's state and the feed since its start.
- **Failed on the way:** `import DIRECTORY` still completed mixed slides, as a tester showed. It now compares the counts of files, of stored tiles and of the export's record, and a repeated export first marks the earlier markers as stale. An export also took the events that a new leader repeats for changes, so it now compares such a slide with its files.
- **Test:** `TestFollow/states`, `/directory`, `/mixed`, `/export`, `/retained-states` and `/late-change`, and `TestFollowerUnderRandomFaults`.
- **Cost:** An import lists each newly completed slide once more. A marker that completes nothing needs feature level 4.
