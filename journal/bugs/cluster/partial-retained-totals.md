# `status --json` printed partial sums of the retained tiles

**Found by** a tester (a model). With three of seven nodes down, `live_bytes` was `null`, but `retained_tile_count` was 125 of 200.

**Cause.** Five sums over shards were added after the list of the fields that can be unknown, and were missing from it.

**Fix.** They are in that list. `TestEverySumOverShardsCanBeUnknown` fills a report by reflection, so it fails for the next such field too.
