# A tar upload refused a GNU sparse file

- **Found by:** the public-interface tester, a model.
- **How it showed:** `tar --sparse` of a file with a hole got 501.
- **Cause:** `archive/tar` expands such an entry, but reports `TypeGNUSparse`.
- **Fix:** that type is accepted.
- **Test:** `TestTarUploadExpandsGNUSparseFile`.
- **Cost:** none.
