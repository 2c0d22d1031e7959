# `upload` took "cannot tell" for "finished"

**Found by** testers (models), on unchanged binaries. The JPEG thumbnail was found by reading.

**How it showed.** `upload` exited with 0 and completed a Zarr store with `NaN` in its metadata and a missing chunk, a store without any metadata,
a directory with `S.dzi` and no tiles, and truncated chunks that were large, sharded, of an unknown element size, or uploaded with `--sparse`.
The same code refused whole chunks that a filter had shrunk.

**Cause.** One error, `errNoDescriptor`, stood for "this layout has none", "it is missing" and "I cannot parse it", and a plain run accepted all three.
The check for truncation was installed only if the whole slide was understood, and never ran on multipart files.

**Fix.** `inspectDescriptor` separates four outcomes: an error, which nothing excuses; an absent tile, which `--sparse` waives; an end that cannot be recognized,
which needs a marker or `--renamed`; and a descriptor that does not imply all files, which only `--watch` minds. Each file has its own check, on an `io.SectionReader`,
so large files use it too. The size of a raw chunk follows the array's codecs. A JPEG's end is searched only after its segments. TIFF, DICOM and box formats are walked.

**What failed on the way.** Requiring `OME/` in a bioformats2raw store refuses valid stores, so its absence only stops `--watch`. Applying the DICOM check to each file without an
extension beside a `DICOMDIR` refused the scanner's empty marker. A run over 365 outputs of libvips, zarr-python, ome-zarr-py, tifffile and
pydicom's samples showed that libvips omits IIIF regions of less than a pixel, and that valid DICOM files have `Rows` without pixels. Some subsets of a slide are valid slides, and no reader of the files can refuse them; docs/upload.md lists them.

**Cost.** `--sparse` no longer accepts a Zarr store without its metadata. Tiles in JPEG XL, GIF or a rare Zarr codec need a marker or `--renamed`. A large gzip or Zstandard chunk is decoded once.

**Tests.** `TestNoTruncatedFileIsCompleted` cuts each file of 26 slides at each length. `TestNoInterruptedCopyIsCompleted`, `TestWholeSlidesNeedNoFlag`, `TestLargeChunkIsChecked`,
`TestSparseWaivesOnlyAbsentTiles`, and python/tests/test_upload_writers.py with real writers.
