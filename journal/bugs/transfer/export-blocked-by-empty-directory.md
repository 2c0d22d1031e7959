# A repeated export failed after a key had changed between file and directory

- **Found by:** the tester of the backup fixes, a model.
- **Showed as:** exit status 1, even after the old files had been removed.
- **Cause:** their empty directories kept the new file's name, and the error named no remedy.
- **Fix:** the export replaces a tree of empty directories, and the error says what to remove.
- **Test:** `TestSecondExportAfterAChangeBetweenFileAndDirectory`.
- **Intended:** status 1 while the old file is there. It may be the last copy of a tile, and an import would store it. An escaped name for the new tile would later leave two files for one key.
