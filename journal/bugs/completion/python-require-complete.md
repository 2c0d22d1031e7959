# Python's `require_complete` missed changes, and refused complete slides

- **Found by:** the testers of clients and of a user's path, both models. The deleted level was found by reading.
- **How it showed:** A scan passed although `S.dzi` was replaced. The prefix `S.dzi` was refused. An image with the levels `s0` and `s1` never passed after `complete_slide`, and a complete one still passed after a level was deleted.
- **Cause:** The cluster counts `S.dzi` in its parent, and each named directory of a Zarr image as a slide. The package used only the states under its prefix, and put one marker.
- **Fix:** The check lists the descriptors before and after the read, compares their times with the completion, and requires the levels that the image's metadata names. Both completing calls mark the named directories first.
- **Cost:** Two listings for each directory with descriptors, and one read for each Zarr image. `complete_slide` makes up to three more requests. A descriptor that is put over 250 ms after its marker needs another marker.
- **Later:** [the cluster ends such a completion too](image-stays-complete-after-a-part-changes.md). A deleted `labels/` goes unnoticed.
- **Test:** The last three tests of `python/tests/test_changes.py`.
