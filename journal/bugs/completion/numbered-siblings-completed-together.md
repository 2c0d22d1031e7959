# Numbered directories were completed together, or lost their markers

- **Found by:** a review of the code, and the tester of clients and connectors. Both were models.
- **How it showed:** An upload of `0018/` to `site-a` completed `site-a/`, and so the unfinished `site-a/0017/`. A pyramid in one numbered directory turned the files of its siblings into loose ones. `--watch` ignored `0017/_SUCCESS`.
- **Cause:** Every tool took the locality prefix for the slide, which drops any directory of up to four digits. Each had its own exceptions.
- **Fix:** `tile.GetSlide` and `tile.ListSlides` map a key to its slides, and `tile.SlideSet` selects markers with them. `upload` scans such a numbered directory as a slide of its own. Python has the same function, and shares `testdata/slides.json`.
- **What failed on the way:** "Every directory with a DICOM file is a slide" divided a series with files in `0017/` and `0017/1/`, which an existing test caught.
- **Cost:** A series whose only files are in `S/0/` and `S/1/` is now two slides, unless `S/` has a marker. The parent's scan lists a numbered slide once more.
- **Still open:** Audit records and the feed's partitions still use the locality prefix. Changing the partitions would make readers with different cursors lose changes.
- **Test:** `TestSlidesOfAKey` in `internal/base/tile`, and `TestScanSelectsTheSameMarkersAsASlideSet` in `internal/tools/upload`.
