# Locate-and-fetch against the leader's read path

## Problem

Every read of a slide went through its shard's leader, so one machine's network bounded a hot slide. Three paths were compared.

- **Leader:** the leader reads the tile and returns it.
- **Fetch** (commit c3dccd4): the leader returns the tile's location, and the gateway reads it from the capacity disks, with its own read-ahead and cache.
- **Copies** (commit 8cc64b6): as leader, but a gateway keeps a tile at its second recent read, and then asks the leader only whether that copy is current.

## Method

Twelve throttled 2-core machines with `--cache-size 128MiB`, and one client that spread 4,000 tiles a second, as viewports, over all gateways. The paths alternated, three runs each, with a new cluster
for each run. Seeks and bytes are the sums of all nodes over 8 s; bytes are those that a node sent to other machines, the response included. No request failed.

| 33 slides of 8,192 tiles, Zipf popularity | Leader | Fetch | Copies |
|---|---|---|---|
| Viewport p50, ms | 16, 21, 14 | 43, 43, 40 | 14, 15, 14 |
| Viewport p99, ms | 57, 83, 49 | 88, 102, 78 | 48, 60, 50 |
| Seeks a second | 76, 80, 68 | 391, 403, 352 | 77, 61, 72 |
| KB sent for each tile | 15.2, 14.9, 14.7 | 30.5, 31.9, 32.0 | 14.9, 13.6, 14.5 |

| 2 hot slides of 2,048 tiles | Leader | Fetch | Copies |
|---|---|---|---|
| Viewport p50, ms | 13, 14, 12 | 18, 13, 15 | 20, 11, 13 |
| Viewport p99, ms | 31, 39, 35 | 41, 49, 37 | 45, 27, 32 |
| KB sent for each tile | 12.8, 12.5, 12.4 | 7.1, 7.1, 7.1 | 10.2, 10.0, 10.2 |
| MB/s sent by the busiest node | 17.8, 17.4, 15.4 | 2.8, 2.9, 2.9 | 10.8, 9.9, 10.4 |

## Decision

Copies stay, and fetch is removed. A viewport's requests arrive at several gateways, and each of them reads the same stretch of a disk, so fetch costs five times the seeks and twice the bytes when slides are cold.
Fetch spreads a hot slide better, because its read-ahead fills every gateway's cache at once, while a copy needs two reads of that tile at that gateway. The runs were too short for the copies to fill.

Not tried: a fetch that is sent to one cache owner for each segment. It would merge the seeks again, but it has the same three network crossings as the leader's path.
