# `node --check` accepted a `memtable_size` that prevents the start

- **Found by** a tester, a model, as a lead.
- **How it showed:** `memtable_size = "2GiB"` passed the check, and the node then failed to open its index.
- **Cause:** Only the index had the upper limit.
- **Fix:** The configuration checks the same constant.
- **Test:** A row of the invalid settings in `internal/node/config_test.go`.
