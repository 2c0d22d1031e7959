# `upload` completed a directory without the pixels in its subdirectories

**Found by** a tester (a model), on unchanged binaries.

**How it showed.** The directory of an MRXS, VSI, Zoomify, IIIF or DICOMDIR slide was complete with only its index file, after a pixel file had failed. `--watch` never sent the pixels.

**Cause.** Each named subdirectory was an independent slide.

**Fix.** These layouts are recognized by any of their parts, and each is one slide that is checked against its descriptor, so a conflict sends nothing of it.
For all other directories, a marker is withheld while a slide inside is not uploaded, and a scanner's marker covers the subdirectories.

**Rejected.** Making every directory with a file one slide with all below it: a `README` in the scanner's directory would tie all slides together.

**Cost.** A directory that has both files and slides is uploaded in a later wave. The checks for truncated data files of MRXS and VSI follow the layouts that OpenSlide and Bio-Formats read. No scanner's file was available to test them.

**Tests.** `TestNoInterruptedCopyIsCompleted`, `TestDirectoryFollowsItsSubdirectories`.
