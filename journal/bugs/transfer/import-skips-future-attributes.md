# An import took changed metadata for up to date if the source's clock was fast

- **Found by:** the tester of the clients' fixes, a model.
- **Symptom:** With a source 5 minutes ahead, `import --delete` printed "1 up to date" and kept the old metadata. Version 2 copied it.
- **Cause:** The fix for future-dated objects took equal content for an equal object. Only the time shows a change of attributes, and a copy does not keep a future time.
- **Fix:** The import reads the attributes of each such object, and compares them. A difference counts like one of the content.
- **Test:** `TestImportBucket/future`.
- **Cost:** One HEAD in each run for each copied object whose time is still in the future.
