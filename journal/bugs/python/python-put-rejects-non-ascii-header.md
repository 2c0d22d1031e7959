# Python put could not store non-ASCII metadata

- **Found by:** the clients tester, a model.
- **Symptom:** `403 SignatureDoesNotMatch`.
- **Cause:** botocore signs UTF-8, and `http.client` sends Latin-1. botocore also folds Unicode spaces.
- **Fix:** Header values are sent as UTF-8, and only ASCII whitespace is folded.
- **Test:** `python/tests/test_transfers.py`: `test_put_stores_non_ascii_metadata`.
- **Cost:** None known.
