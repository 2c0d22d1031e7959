# Complete slides: each known bug of 35b706de, and each demand of issue 48

A model went through the rows. "Passes" means that the row's cases were run on real processes, once each, on a build of d3cfa47e's changes.

| Row | State | Journal | Case |
|---|---|---|---|
| `upload` completes two specimens, or a deleted slide | Fixed | [upload-completed-mixed-or-deleted-slide](completion/upload-completed-mixed-or-deleted-slide.md) | Passes |
| A marker completes a later change, or is acknowledged early | Fixed, also across changes of leaders and for the parts of an image. An abandoned marker can still complete an image that has lost a whole named level. | [abandoned-marker-ignores-image-parts](completion/abandoned-marker-ignores-image-parts.md), [marker-completed-a-later-change](completion/marker-completed-a-later-change.md), [abandoned-archive-hides-a-change](completion/abandoned-archive-hides-a-change.md) | Passes |
| O8: missing or truncated tiles, and a JPEG cut after its thumbnail | Fixed | [upload-accepts-unknown-as-finished](completion/upload-accepts-unknown-as-finished.md), [iiif-edge-tile-and-imagej-stack](completion/iiif-edge-tile-and-imagej-stack.md), [upload-judges-by-short-lists](completion/upload-judges-by-short-lists.md) | Passes |
| MRXS, VSI, Zoomify, IIIF and DICOMDIR without their pixels | Fixed. MRXS and VSI have run only on synthetic files. | [upload-completes-directory-without-pixels](completion/upload-completes-directory-without-pixels.md) | Passes |
| `--watch` completes before the marker, or a partial copy | Fixed. A part that is a valid slide by itself is proved impossible to tell. | [watch-completes-during-copy](completion/watch-completes-during-copy.md), [partial-copy-is-a-valid-slide](completion/partial-copy-is-a-valid-slide.md) | Passes |
| O6, O17: numbered siblings, and what a slide is | Fixed | [numbered-siblings-completed-together](completion/numbered-siblings-completed-together.md) | Passes |
| O7, O12: copies get wrong states | Fixed | [copies-get-wrong-slide-states](transfer/copies-get-wrong-slide-states.md) | Passes |
| O9: a restore completes wrong slides | Fixed. **Open** for a time before level 4 or the last 16 completions, for which nothing was built. | [completion-inferred-from-times](restore/completion-inferred-from-times.md) | Passes |
| O15: `upgrade finalize` completes slides after deletes | Fixed | [finalization-completed-slides-after-deletes](completion/finalization-completed-slides-after-deletes.md) | Passes |
| A restarted job misses a delete, and `changes` hides purges | Fixed | [feed-readers-missed-deletes](completion/feed-readers-missed-deletes.md) | Passes |
| `--cursor-file` is saved before a piped job has processed anything | Fixed for a job that reads line by line. A pipe does not show what a reader has done with lines that it has read ahead. | [feed-readers-missed-deletes](completion/feed-readers-missed-deletes.md) | None |
| Folded slides, outdated repeats, sockets, and the slot of a reader with a prefix | Fixed | [feed-readers-small-errors](completion/feed-readers-small-errors.md) | None |
| Python's `require_complete` | Fixed, except for a descriptor that is replaced within 250 ms of its marker | [python-require-complete](completion/python-require-complete.md) | Passes |
| A changed descriptor or a deleted level leaves the image complete | Fixed, except within 250 ms of the marker. An order without clocks was built for descriptors, and broke ordinary batches. | [image-stays-complete-after-a-part-changes](completion/image-stays-complete-after-a-part-changes.md) | None; `image_parts_test.go` |
| The expiry of indexed descriptors ends no completion | Fixed | [expired-descriptor-ends-no-completion](completion/expired-descriptor-ends-no-completion.md) | None; `image_parts_test.go` |
| A store without `.zarr` stays complete after a change of a named level | Fixed for Python. **Open** for the feed, with an argument and no attempt. | [store-without-suffix-stays-complete](completion/store-without-suffix-stays-complete.md) | Expected failure in `test_changes.py` |
| `changes --from-now` saves no cursor | Fixed | [from-now-saves-no-cursor](completion/from-now-saves-no-cursor.md) | None; its test |
| Copies compare no descriptor or named level | Fixed | [copies-ignore-image-parts](transfer/copies-ignore-image-parts.md) | The tester's scripts pass |
| `--watch` ignores slides, or is starved | Fixed | [watch-is-starved](completion/watch-is-starved.md) | Passes |
| `--watch` uploads a purged slide again | Fixed | [watch-uploads-erased-slide](completion/watch-uploads-erased-slide.md), [watch-forgets-erased-slide](completion/watch-forgets-erased-slide.md) | The tester's script passes |
| Valid uploads fail, the example job crashes, and a temporary name is skipped with 0 | Fixed | [upload-fails-on-slow-link](completion/upload-fails-on-slow-link.md), [upload-accepts-unknown-as-finished](completion/upload-accepts-unknown-as-finished.md), [watch-completes-during-copy](completion/watch-completes-during-copy.md) | Passes |

## The issue's demands

| Demand | Test |
|---|---|
| A marker completes exactly the verified state | `marker_test.go` |
| A copy or a restore carries the state | `TestFollow/states`, `/export` and `/markers`, which now requires that each waiting marker arrives; `restore_test.go` |
| A missing descriptor means unfinished, `--sparse` waives only absent files, and `--marker` has no fallback | `TestNoInterruptedCopyIsCompleted`, `TestSparseWaivesOnlyAbsentTiles`, `TestMarkerHasNoFallback` |
| One function maps a key to its slides | `TestSlidesOfAKey`, and `test_slides_of_a_key_are_those_of_the_go_tools` with the same vectors |
| `completed` implies verified keys and ETags, at both sites | `TestCompleteSlideHasAVerifiedStateUnderRandomFaults` for the main site, and `TestFollowerUnderRandomFaults` for the backup. Both compare contents. The history checker (`checkEvents`) has the same property for plain markers: no slide is `completed` after a change that was called later than its marker's return. |
| What the four writers produce completes without a flag, and no interrupted copy does | `test_upload_writers.py`. libvips and zarr-python are the real programs. The layouts of ome-zarr-py and bioformats2raw are written with zarr-python. `test_example.py` has its plain OME-Zarr image again. |

## Not reproduced

A tester (a model) suspected that a numbered Zoomify slide in a marked directory counts as tiles of other uploads. Six such layouts of Zoomify and IIIF uploaded and completed twice each, without that notice. Deeper nestings were not tried.
