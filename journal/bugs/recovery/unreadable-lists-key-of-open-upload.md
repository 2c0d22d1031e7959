# `unreadable` listed the key of an open upload

- **Found by:** the recovery tester, a model.
- **Showed as:** the health stayed `unavailable` after the listed key was deleted and put again, and the readable key stayed listed.
- **Cause:** every unreadable piece was listed under its key, also if only an open multipart upload had it.
- **Fix:** such an upload is listed by its ID, with the instruction to abort it, and an import does not take its key for unreadable.
- **Test:** `TestOpenUploadWithUnreadablePartsIsListedByItsID`.
- **Cost:** two reads for each listed upload.
- **Rejected:** aborting it automatically. Its missing chunks may return with their machines, and its parts are acknowledged.

The line of an upload at first began with the two columns of a tile, so a script that cut those would have deleted the readable object. The second tester, a model, noticed that. It is now a sentence without a tab.
