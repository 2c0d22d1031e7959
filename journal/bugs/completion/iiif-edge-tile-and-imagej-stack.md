# `upload` accepted an IIIF pyramid without a tiny edge tile, and a cut ImageJ TIFF

**Found by** a tester (a model), as a lead.

**IIIF.** Regions of less than a pixel were never required, because a writer that rounds down has none. The sizes of the present images show how the writer rounds, so they are now required if it rounds up.
Of 400 random pyramids of libvips 8.18, none is refused; two with `--depth onepixel` were refused before, since two scale factors shared an image. Of 370 removed images one pixel wide, 5 go unnoticed.
The two of them that I looked at are the image of 1x1 pixels of a pyramid whose width is a power of two, which shows no rounding.

**ImageJ.** Two ends were not checked: its private metadata fields, and the further images of a stack that has one IFD. Both are now. The tester's file was not kept and tifffile was not available, so the fixtures are built from the format's layout.
A cut that removes only bytes to which nothing refers leaves a whole file.

**Tests.** `TestImageJStackNeedsAllItsImages`, and three new slides in `newDescribedSlides`, which `TestNoTruncatedFileIsCompleted` and `TestNoInterruptedCopyIsCompleted` cut.

**Later,** a tester (a model) removed a thin tile of a pyramid whose widths all divide evenly. Any other region of less than a pixel now shows the rounding too (`TestIIIFNeedsAllThinRegionsIfItHasOne`).
