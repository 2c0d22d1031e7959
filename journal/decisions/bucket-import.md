# Import from another S3 store

`rclone copy` pays a GET and a staged PUT for each tile, and gives every tile a new time.

## No state but the two stores

| To know what is left | Problem |
|---|---|
| A checkpoint file with the last key | Finds no change behind it, so a backup needs a second mechanism. It is lost with its machine. |
| A merge of two sorted listings | SeaweedFS lists `a/x` before `a.txt`, so order cannot be trusted. |
| A `HeadBatch` for each page of the source (chosen) | A resumed run lists everything again, at the rate of the listing. |

Each put is conditional on what the lookup saw, so a scanner that already writes to the new cluster is never overwritten, and a repeated request writes no stripe.

Deletes do need a merge, but it only proposes keys. A read that answers `NoSuchKey`, or a complete batch read without the key, decides. An unsorted or incomplete
listing then costs reads, not tiles. The AWS SDK takes an empty body, or any XML document, for an empty last page, so `IsTruncated` is required.

AWS, SeaweedFS and this gateway list whole seconds. A change of attributes in the second of the copied write would never show. As git does for its index, an
object from the second of its listing is read a second later.

## Which time a tile has

| Option | For | Against |
|---|---|---|
| A second time in the attributes, shown as `Last-Modified` | No change in shards | A study of 6 years would live 13 under a rule of 7. The Go client of version 1 refuses an unknown tag. |
| The index's time, by a flag of the put (chosen) | One time for S3, listings and rules; no bytes | See below |

- The expirer remembered each shard's oldest time, assuming that later tiles are newer. It now forgets that after one reclaim time: a daily read of about 4 GB of index
  on each node at full scale. A counter in the cluster map would be exact, but would make an import depend on the control group.
- Fences, the change log and the guard against abandoned writes use positions and monotonic clocks, never a tile's time. Upload records do use it, so internal buckets refuse the flag.
- A time in the future would exempt a tile from rules, so it is lowered to the write's. An old time can expire a tile, or make `If-Modified-Since` miss a change, so it needs `admin`.

## Reading a Stripeseal source

The Go client would need a route to every node of the other site, and a second implementation of listing and reading. Batch reads over HTTP pass a load balancer.
A batch read is only a prefetch: whatever it does not deliver is read singly, so errors have one path.

Single runs on a busy machine, 360,000 tiles of 6 KB:

| Step | Copy, tiles a second | Nothing to copy |
|---|---|---|
| One page after another | 39,000 | 50,000 |
| Request the next page before parsing this one | 54,000, and 100,000 at a lower load | 100,000, and 240,000 |

The SDK needs 13 µs to parse an entry, and the gateway about 4 to list it. A process spends 60 µs on a tile: 24% on the listing, 22% on tar headers and 17% on MD5.

From throttled disks with a cold cache, one run copied 51,000 tiles a second, and read 2.9 bytes for each byte: the import asks in key order, and those slides were sealed in bands.

With a paused gateway among twelve, the first version stalled for 30 s in every 40, because it avoided a silent endpoint for only 10 s.

## Multipart objects

Their ETag can be verified only with the same parts. The first version asked for each size by `HEAD ?partNumber`, which SeaweedFS 4.18 ignores.
It honours the GET, which also saves a request for each part. Repeating the upload part by part keeps the ETag and a composite checksum, and lets a later run keep the finished parts.
