# The expiry of indexed descriptors left their images complete

- **Found by** two models that read the code.
- **Cause:** The delete of a whole block was one change without keys, so no `.dzi` reached the queue of images.
- **Fix:** From level 4, the apply also reports each descriptor of such a block. That reads the block's keys, which was not timed.
- **Test:** `TestExpiryOfIndexedDescriptorsEndsTheCompletionsOfTheirImages`, which failed before.
