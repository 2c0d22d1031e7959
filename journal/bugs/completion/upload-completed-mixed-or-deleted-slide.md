# `upload` completed a slide of two specimens, or one that was deleted meanwhile

- **Found by:** the tester of clients and connectors, a model.
- **How it showed:** Two DICOM series with different file names were uploaded under one name. Both commands exited with 0, and the complete slide had both. After a lost response and a delete, a retried marker completed a slide whose only key was `_SUCCESS`.
- **Cause:** The command compared only the keys of its own files, and its marker was an unconditional put.
- **Fix:** It reads each directory's tile count and version, compares the ETags and the count, and sends the version with the marker. After a 412 it verifies again. It also compares the count before it sends anything. `import --complete` compares the count and sends the version too.
- **What would have failed:** Refusing every directory with other tiles stops a scanner that adds one `.svs` file a day under one prefix. Such a directory gets its files, and no marker.
- **Cost:** Two more requests for each group of slides, and three RPCs for each marker. A slide into which a job has written results can no longer be completed by repeating its upload. 1,000 slides of three files took 2.3 to 2.6 s, and 2.6 to 2.7 s with the command of version 3.0, in three alternating runs. That was on five new, RAM-backed nodes of an overloaded machine, so the cost is within the noise.
- **Still open:** `import --complete` compares no ETag. A tar upload with `complete=true` and Python's `complete_slide` remain statements of their callers. Against nodes of version 3.0, only the ETags are compared, before each attempt.
- **Test:** `TestUploadCompletesOnlyWhatItHasVerified` in `internal/tools/upload`, and `TestImportAndTarUploadCompleteSlides` in `cmd/stripeseal`.
