# A correct purge exited with 4

- **Found by:** the tester of [the exit code for mistyped directories](purge-hides-what-it-left.md), a model, on real processes.
- **How it showed:** exit code 4 for a directory with only an open upload, and at level 1 for any deleted directory after a restart.
  An S3 delete of a mistyped key also made the purge of its directory print "purge is complete" in place of the warning.
- **Cause:** uploads are not in the bucket's catalog. A log that could not be searched counted as one without a delete. The log records the delete of an absent key as `ok`.
- **Fix:** open and audited uploads count as a match. Exit code 4 needs a readable log that records deletes. An S3 delete alone gives the warning, and 0.
- **Tests:** `TestPurgeKnowsADirectoryByItsUploads`, `TestPurgeOnlyWarnsWithoutEvidence`.
- **Cost:** at level 1, with `--audit admin`, or for a credential that may not read the log, a mistyped directory again only warns.
- **Not covered:** after a restart, a delete that is older than 30 days or missing from the log still gives 4. The Go client's delete of an absent key still counts as a match.
