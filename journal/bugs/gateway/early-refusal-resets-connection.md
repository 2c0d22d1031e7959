# An early refusal of a large PUT reached a slow sender as a broken pipe

- **Found by:** the tester of the wear fixes, a model.
- **Showed as:** Python's `http.client` got `BrokenPipeError` in place of 412 for 60 MiB at 100 Mbit/s. Version 2 answered 412, and boto3 was not affected.
- **Cause:** conditions are checked before the body is read (bugs/space/failed-condition-seals-object.md), and a closing connection discards input for only 2 s.
- **Fix:** after a failed condition or `ErrFull`, PutObject and UploadPart read the rest of the body before they answer.
- **Test:** `TestSlowSenderReceivesTheRefusalOfALargeObject`, for both conditions. No test covers `ErrFull`.
- **Cost:** such a refusal arrives only after the whole body.

A tar upload that filled the cluster had the same fault, and has the same fix: `TestSlowSenderReceivesTheRefusalOfAnArchive`. It kept its batch memory while the rest was read, which the tester of this fix, a model, found by reading. It now releases it first: `TestRefusedTarUploadReleasesItsMemoryBeforeItsEnd`.
