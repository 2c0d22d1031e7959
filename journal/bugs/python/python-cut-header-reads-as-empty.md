# A response cut in its headers read as an empty tile

- **Found by:** the clients tester, a model.
- **Symptom:** `get_range` returned no bytes, and `get_size` 0.
- **Cause:** `http.client` takes the end of the stream for the end of the headers, and nothing checked `Content-Range`.
- **Fix:** A 206 must have a `Content-Range` that matches the body and the request, and a 200 must match its ETag. An error without a length or a body is retried too.
- **Test:** `python/tests/test_transfers.py`: `test_response_truncated_at_any_byte_is_retried`.
- **Cost:** None known.
