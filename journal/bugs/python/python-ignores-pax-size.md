# Batch reads ignored the size of members from 8 GiB

- **Found by:** the clients tester, a model.
- **Symptom:** Found by reading the code. So was the `AttributeError` of the Zarr store for an argument of another type.
- **Cause:** Such a size is only in a PAX record.
- **Fix:** The parser reads that record. The store raises `TypeError`.
- **Test:** `python/tests/test_transfers.py`: `test_member_size_comes_from_pax_record` (the header only; no such object was read), `test_store_rejects_arguments_of_other_types`.
- **Cost:** None known.
