# Packing tiles into stripes

## Problem

Capacity writes at 16+3 may be 1.25x, and the code alone takes 1.1875x. The directory, padding and any
rewrite of a mixed segment share the rest. Chunks grow in steps of 4 KiB, so a stripe grows in steps of 64 KiB
at 16+3: rounding a 1 MiB stripe up wastes 3% on average. A segment that holds two slides must be compacted
when one expires, and a segment that holds one is freed without a write.

## Choice

`segment.PackStripe` gives a slide its own stripe as soon as it fills chunks of 64 KiB. Smaller groups are
combined whole. A small group joins a large one only if the small ones are too few, and then in as large a
stripe as possible, so that its expiry leaves too little dead space to need compaction.

A whole group is rounded up if that costs at most 1.5%. Otherwise the packer takes the oldest tiles and tries
all subsets of the 14 around the end, for up to 16 chunk sizes, until the padding is at most 0.4%. These three
thresholds were derived from the 1% goal and not varied.

A directory entry shares a prefix and a suffix with the previous key, so that neither a long DICOM path nor
an extension is repeated.

## Measurements

Padding over all stripes (`TestPaddingIsSmall`):

| Input | 8+2, 128 KiB | 8+2, 2 MiB | 16+3, 128 KiB | 16+3, 2 MiB |
|---|---|---|---|---|
| Slides of 8,000 tiles of 0.2 to 12 KB | 0.01% | 0.07% | 0.03% | 0.07% |
| Slides of 250 tiles | 0.12% | 0.60% | 0.29% | 0.29% |
| Slides of 10 tiles | 0.60% | 0.03% | 0.62% | 0.10% |
| Tiles of 200 to 262 KB | 0.10% | 0.03% | 0.03% | 0.03% |
| Every tile 256,000 B | 2.34% | 0.04% | 2.34% | 0.04% |
| Every tile 262,144 B | 4.10% | 0.19% | 3.51% | 0.19% |

The table was measured with bands of 8 rows, which affects only the directory's size.

The last two rows miss 1% with small chunks. With one tile size, a stripe holds 1 to 8 tiles, and no such
count lands near a step. Only a tile that spans segments, or a data chunk count that varies, would fix it.
Neither is worth its cost for an input that the default chunk size handles.

Tiles of 200 B with 230-byte keys take 1.297x at 8+2, directory included. Packing a stripe of 65,535 of them
from 200,000 takes 21 to 24 ms.
