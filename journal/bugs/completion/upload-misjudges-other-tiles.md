# `upload` misjudged the stored tiles that had no local file

**Found by** a tester (a model), who attacked the new comparison of tile counts.

**How it showed.** An empty directory object or a stored `.DS_Store` made it refuse a slide. So did an earlier scan under a shared prefix, in any format outside a fixed list.
Conversely, two Zarr groups with arrays of different names were mixed with exit code 0, and so were two series if a level had a marker.

**Cause.** Every surplus was a refusal unless the directory was known to be shared, and the count leaves out named subdirectories.

**Fix.** A surplus is first reduced by the directory objects and system files that exist; `import` does so for directory objects. The rest is a refusal only for a described layout or a DICOM series; any other directory only loses its marker.
For Zarr and VSI, the gateway counts the stored subdirectories that are not local, before and after the files are sent. A repetition of a finished upload skips that, because jobs add `labels/`.

**Cost.** Two more requests for each new Zarr or VSI slide, with a listing for each group. Only the first 1,000 directories, breadth first, are checked.
Two specimens in an unknown format with different file names are both stored under one name; the second upload completes nothing, and says so.

**Test.** `TestUploadCompletesOnlyWhatItHasVerified`.
