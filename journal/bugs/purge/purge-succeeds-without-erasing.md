# A purge exited with 0 although it had erased nothing

- **Found by:** testers (models), with `public/purge_list_in_code_page_erases_nothing` and `user/receipt_omits_retained_segments`.
- **Causes:** a list in Windows-1252 or with an inner byte order mark named other prefixes. A live tile counted as evidence that the prefix was meant. The receipt did not say what remains.
- **Fix:** a line must be UTF-8 without invisible characters, and a byte order mark may start any line. A prefix with live tiles exits with 4 unless the purge or the audit log has found deleted ones.
  The receipt has `has_live_tiles` and `has_unselected_files`, and counts the segments of the retained tiles.
- **Tests:** `TestPurgeOfAPrefixFile`, `TestPurgeReportsWhatItKeeps`, `TestReceiptCountsTheSegmentsOfRetainedTiles`.
