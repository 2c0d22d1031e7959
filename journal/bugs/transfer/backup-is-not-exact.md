# Five ways in which `export` or `import` exited with 0 after an inexact copy

- **Found by:** the operator tester and the tester of the clients' fixes, both models, by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A damaged file of an export was restored, without its checksum | A different MD5 was taken for an edit | Each record has `file_md5`, and a mismatch fails the file | `TestImportRefusesAFileThatDiffersFromItsRecord`, `TestImportVerifiesRecordsWithoutFileMD5`, `TestImportBucket/large-files` |
| A restore after a second export brought deleted tiles back | Nothing looked at the other files | The export counts the files, names those without a tile, and exits with 1 | `TestSecondExportNamesTheFilesOfDeletedTiles` |
| After a rename during `import --delete`, the backup had neither name | The copy pass preceded the evidence for the delete | Another copy pass runs between that evidence and the delete | `TestImportBucket/rename` |
| A failed lookup disabled the check for overlap | "Unknown" was taken for "absent" | Only "not found" counts. A scoped credential compares a key in its scope. | `TestImportBucket/overlap` |
| A mount below the output directory was not synced (not reproduced: that needs root) | One `syncfs` | One for each device that was written to | `TestEachFileSystemIsSyncedOnce`, which does not compile without the fix |

- **Rejected:** deleting the other files, which may be the user's own or the last copy of a tile. A record for every file, because a plain tree must come back as the same tree.
- **Cost:** an export reads its directories again, and needs `--merge` for a directory with other files. `--delete` compares both stores again for each 64 MiB of keys to delete.
- **Not covered:** a file without a record has no digest. A listing is no snapshot, so a tile that is renamed during both passes is missing until the next run.
  internal/tools/transfer/known_bugs_test.go shows the first and the last.

## Renames across partitions

- **Fix:** before it deletes, a partition lists the whole source, and copies each changed object that has the size of a tile to delete.
- **Test:** `TestImportBucket/rename-partitions`.
- **Cost:** that listing, even with `--partition-depth`. Two processes may read the same object.
- **After an overwrite,** found by the operator tester, a model: the size differed, so the backup had neither name. The partition now also copies each object that the destination lacks, at the cost of
  a lookup for every key of the source (`TestImportBucket/resize-partitions`).

## No fix exists

- **Repeated renames** (`TestImportBucket/known-bug-rename`). A tile that is never on the page being listed gives exactly the responses of a deleted one, for any number of passes. A run that keeps it would never delete.
- **A file without a record.** While a plain tree is exported as the same tree, a damaged export equals the intact export of other content, byte for byte.
