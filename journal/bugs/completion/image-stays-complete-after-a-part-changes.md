# An image stayed `completed` after its descriptor or a named level had changed

- **Found by** testers (models). One of them also showed that Python's `require_complete`, the documented remedy, missed an imported descriptor, a level of bioformats2raw's layout, and a level of a label image.
- **Cause:** `S.dzi` and `S.zarr/s1/` are other localities than the marker, usually in other shards, so the slide's record never saw their changes.
- **Fix:** The leader of such a key finds its change in the outbox, and asks the marker's shard to end an earlier completion (level 4). The outbox has every kind of change, also expiries and prefix deletes, and a new leader reads it again.
  The request is idempotent, since it compares the two dates. A synced read of the feed waits for it. A restore of such a key repeats the image's marker. Python follows the metadata into `labels/`, plates and the first series too.
- **Left out on purpose:** `labels/`, which analysis jobs add to a complete image, and which would make each such job undo its own trigger. The markers of inner directories, which tools write in their own order.
- **Options that were dropped, before any was built:**
  - A revocation before each write of such a key. ome-zarr-py has all chunks in named levels, so each batch would wait for a second shard.
  - Parts like those of a slide that spans shards. The record would need the list of its directories, with their names in splits, checkpoints and purges.
  - A flush of the other shards before each marker, which orders both without a clock. The marker's leader knows no list of a store's directories, and markers would fail while the feed's shard is down.
- **Cost:** one request for each changed image in each publication, and a commit only if it was complete. Not timed. A writer that puts the descriptor over 250 ms after the marker now has an incomplete slide.
- **Still open:** a change within 250 ms after the marker, which the dates of two nodes cannot order (`TestKnownBugImageStaysCompleteAfterAnImmediateChangeOfAPart`). A smaller margin would end right completions.
  The queue is in memory, so a request is lost if the marker's shard is down for over 8 s and the sender's term then ends.
- **Tests:** `image_parts_test.go` in `internal/testing/simtest`, and `test_label_image_without_one_of_its_levels_is_incomplete`. Two Python tests accept the cluster's reason now as well as the client's, whichever comes first.

A marker that is acknowledged only after the margin would close the first gap. That was not built: it adds over 250 ms to each image's marker, and with slides of 50 tiles those would be the slowest 2% of all puts.

## What failed: an order without clocks for descriptors

Before each write of a `.dzi`, its leader read the image's state. A completion that it saw there certainly preceded the write, and was ended without the margin. That passed a test of a put right after the marker.
But one batch with a descriptor, tiles and their marker then left its slide incomplete, whenever the descriptor's shard came second. That is plain use, and to that shard it looks the same as the next call.
The change was removed. `TestBatchWithADescriptorAndAMarkerCompletesItsImage` failed with it, and stays.

## What failed: leaving backups out

The first version ended no completion in a bucket with a follower. A tester (a model) showed two wrong answers: in another directory of that bucket, and after a follower was killed between a level's chunk and the marker.
The rule now holds in every bucket. A part can reach the backup after its marker, so each round also reads the backup's own feed, and compares the state of each image whose completion has ended there (`TestFollow/image-part`).
That costs one synced read of that feed in each round. With partitions, such an image can be `changed` in the backup for one more round, so the random test now waits for a second round before it compares the states.
