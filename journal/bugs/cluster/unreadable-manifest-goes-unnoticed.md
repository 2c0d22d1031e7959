# `export` and `import` exited with 0 despite a damaged manifest

- **Found by:** the tester of the backup fixes, a model.
- **How it showed:** an export that was repeated over a torn manifest succeeded, and `import` then refused the whole directory. A manifest
  saved as Windows-1252 was imported with U+FFFD in its keys. One with a byte order mark was refused.
- **Cause:** `export` appended without reading, and `encoding/json` replaces invalid UTF-8.
- **Fix:** `export` reads an existing manifest first, and fails that directory's tiles with the advice to remove it. It does not repair the file, which may
  have records of other exports. Invalid UTF-8 is an error. A byte order mark and digests in upper case are accepted.
- **Test:** `TestExportReportsAManifestThatImportWouldRefuse`, `TestImportOfManifestsFromEditors`.
- **Cost:** a repeated export reads each manifest once.
- **Not covered:** text that an editor has converted to other, valid UTF-8.
