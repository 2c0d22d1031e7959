# A tile that was written by multipart upload was sealed twice

- **Found by:** the tester of the large-object fixes, a model.
- **Showed as:** tiles of 100 KB with 3 s between part and completion cost 2.08x on five nodes, with a fifth still staged. Version 2 wrote 1.33x.
- **Cause:** the fix of `bugs/space/staged-tile-loses-sealed-content.md` sealed the only piece of an open upload. The completion then copied it into a tile.
- **Fix:** the early seal leaves out a piece whose upload has no other piece and no table.
- **Test:** `TestSmallMultipartUploadIsSealedOnce`; `TestSmallLastPartOutlivesEverySSD` guards the other direction.
- **Cost:** a restore loses that part, like any staged tile.
