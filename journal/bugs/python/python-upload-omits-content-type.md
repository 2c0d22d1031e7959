# Python upload set no Content-Type above 4 MiB

- **Found by:** the clients tester, a model.
- **Symptom:** A large `.png` was `binary/octet-stream`.
- **Cause:** The gateway infers the type only for the members of an archive.
- **Fix:** The client sets it from `mimetypes` for each tile that it sends alone. That table can differ from the gateway's, for example in the charset of text.
- **Test:** `python/tests/test_transfers.py`: `test_upload_sets_content_type_outside_archives`.
- **Cost:** None known.
