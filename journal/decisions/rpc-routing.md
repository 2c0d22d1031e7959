# Routing and listing in the client

## Finding a leader past silent nodes

Losing two machines may stall a request for at most 1.5 s. Placement is a ring, so a shard's leader and its next replica can be
those two. Trying replicas in turn costs a 700 ms silence timeout for each: 1.4 s before the first useful attempt.

Sending the request to all replicas would avoid that, but multiplies a 32 MB body. Instead, after one failure the router pings
all replicas in parallel and continues with those that answer. A large write first confirms the leader with an empty write.

In the simulation, with the first two replicas killed, paused or isolated and a new leader after 600 ms, all 60 seeds finish
within 800 ms and send no body to a follower (`TestLosingTwoNodesCostsOneSilenceTimeout`). The election is scripted there.

A deposed leader's `StatusStaleFence` says nothing about attempts in a later term, so the write loop ignores one whose fence has
a lower term than the request's. A lost attempt that is followed by `StatusWrongShard` ends as unknown, because it may have been
applied before the split. The first version of the batch test expected success there, which was wrong.

## Listing

A page merges many locality prefixes of unknown size. Scanning 1,000 prefixes with the page's limit fetches up to a million
items; scanning them one at a time takes 1,000 round trips if each has one tile. The merge starts with one prefix, estimates the
size of the next ones from those it has seen, and divides about twice the missing items among them. Prefixes that fold into one
common prefix are one source, which a single tile proves, and the catalog skips the rest of them.

Cost of one page over 200,000 tiles in 8 shards, against an in-memory server (`TestListPageCostIsBounded`). Records are
selections, items and catalog entries.

| Layout | Items | Calls | Records |
|---|---|---|---|
| One prefix | 1,000 | 2 | 1,002 |
| Slides of 2,000 tiles | 1,000 | 2 | 1,066 |
| The same, across a slide boundary | 1,000 | 3 | 1,067 |
| One tile in each prefix | 1,000 | 11 | 3,004 |
| 2,000 slides, folded by `/` | 1,000 | 10 | 3,004 |
| 200,000 prefixes folded into 10 | 10 | 16 | 660 |
| A missing Zarr chunk | 0 | 2 | 1 |

What remains: each common prefix with 64 or more locality prefixes costs one sequential catalog call. A delimiter in the catalog
request would remove those.
