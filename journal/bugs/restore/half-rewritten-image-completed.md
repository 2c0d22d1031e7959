# A restore completed an image whose named level was half rewritten

- **Found by** a tester, a model, on real processes without faults: 4 of 8 images.
- **Cause:** the shard of a level reported only the last change of each publication, and the marker's shard ended the completion then. If the writer had put another marker meanwhile, it ended none. The history thus said that the image was complete during the rewrite.
- **Fix:** the request has up to 16 spans of changes. The marker's shard cuts each complete period at the first change after its start, also a past one. Where a span hides the exact time, the period ends early.
- **Rejected:** one span for each request, which would end the completion of an image that is uploaded and then damaged within one publication.
- **Stored form:** one more field in a slide operation of level 4.
- **Later:** [a restore within the seconds before that request](restore-precedes-report-of-a-part.md).
- **Test:** `TestRestoreCompletesNoImageWhosePartWasHalfRewritten`.
