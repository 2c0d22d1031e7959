# CreateMultipartUpload gets 503, but has created the upload (A18)

- **Found by** the history tester, a model.
- **How it showed:** After 25 s without replies the request got 503, and the upload was listed.
- **Cause:** Unknown outcomes of internal writes became refusals, although callers can list this record.
- **Fix:** An unknown outcome of any attempt is reported as one.
- **Test:** `TestUnansweredCreationHasAnUnknownOutcome`.
- **Cost:** None.
