# `upload` completes a partial copy that is a valid slide by itself

**Found by** testers (models).

**What can be told apart, and now is.** The files of a DICOM concatenation state their number, and usually their total. `upload` refuses a series that lacks one (`TestSeriesNeedsAllFilesOfItsConcatenations`).
That reads the start of each `.dcm` file once more. It has run only on synthetic files. A series with a directory for each file needs `--sparse`.

**Why the rest cannot.** `upload` sees names, contents and times. In each case below, a finished copy of a smaller valid slide has the same ones, and must be completed without a flag. So no rule refuses only the partial copy.

| Partial copy | The finished slide that equals it |
|---|---|
| A DICOM series that ends between two instances | A series with fewer levels, or without a label. No instance counts the others. |
| A pyramid in the Google Maps layout | One whose missing tiles are blank, which libvips omits. It has no descriptor. |
| An OME-Zarr image without its whole `labels/` | The image before a job has added labels. Its metadata does not name them. |
| A group of Zarr 2 without `.zattrs` | A plain group of arrays |
| An interrupted copy that has got a system file since | A finished copy that has got one. The directory has a single time, which the system file has replaced. |

`TestKnownBugPartialCopyIsAValidSlide` stands for them. A marker that is copied last, with `--marker`, or a rename, tells them apart.
