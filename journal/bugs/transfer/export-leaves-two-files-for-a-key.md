# Two exports left two files for one key

- **Found by** reading the code, and reproduced in a test by a developer, a model.
- **How it showed:** The file of `a/b` is escaped only while `a` is a key too. After `a` was created or deleted, a second export wrote the other file and left the first, with `--merge` without an error.
  An import stored both under one key, and reported no failure. In one of the test's two cases it left the old content.
- **Cause:** Neither command looked for the other paths that a key can have.
- **Fix:** `findDuplicateFiles` checks them. An export fails for the key and names the older file. An import refuses both files, because a copied directory has no evidence of which is newer.
- **Cost:** An export to a directory that is not empty makes one `lstat` for each component of each key.
- **Test:** `TestTwoFilesOfOneKeyAreReported`.
