# `require_complete` made one more request for each slide

- **Found by** the Python fixer, a model, in an attack on a8717292, which looks for Zarr metadata in slides of any name.
- **How it showed.** A scan of 2,000 DICOM series took 2.8 to 3.5 s, against 0.15 to 0.18 s before that commit (five processes, RAM-backed disks, three runs each).
- **Fix.** One request looks for the metadata of 256 slides. The scan takes 0.29 to 0.34 s.
- **Two false errors** showed in the same attack. A level that the metadata names as `./s0` counted as missing. A slide whose marker has a key of 1,024 bytes could not be completed, because the listing for `zarr.json` had a prefix of 1,025.
- **Tests.** `test_scan_looks_for_the_metadata_of_many_slides_in_one_request`, `test_level_with_a_dot_in_its_path_is_found` and `test_slide_with_the_longest_name_has_no_metadata`.
