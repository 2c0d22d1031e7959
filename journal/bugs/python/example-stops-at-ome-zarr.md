# The example job stopped permanently at a valid OME-Zarr store

**Found by** a tester (a model). The job exited at a store of bioformats2raw or ome-zarr-py, and each restart read the same event again.

**Cause.** It opened the fixed path `0` as an array, and caught only `IncompleteSlideError`.

**Fix.** It follows `multiscales`, plates and series to the first level. It reports a store that has no readable image, and continues.

**Test.** python/tests/test_example.py has a series with named levels, and a group without an image.
- **Later finds** of a tester, a model: the job took a `.zarr` inside another for the outer one, and exited at a corrupt chunk, whose codec raises `RuntimeError`. The same test now has both.
