# A Zarr store without the suffix `.zarr` stays complete after a named level is deleted

- **Found by** a tester, a model, on d058243f.
- **Cause:** the feed and Python's `require_complete` recognized a store by its suffix, but `upload` by its metadata.
- **Fixed for Python,** which now looks for metadata in every slide but a Deep Zoom one. That costs one request for each slide. `test_zarr_image_without_one_of_its_levels_is_incomplete` shows it.
- **Open for the feed,** as `test_feed_ends_the_completion_of_a_store_without_a_suffix` shows. This is an argument, not an attempt: the shard of `image/s0/` has only that name, and `image/` is in another.
  Without the suffix, every changed slide would have to report to each enclosing directory. All slides of a site would then call the one shard of `site/`, which is the pattern that [collapsed 600 nodes](../write-ordering/late-puts-ask-one-catalog-shard.md).
  A marker could instead register itself in the shards of its named directories. That needs a stored form, and was not built.
