# Packing tiles into stripes

## Problem

Capacity writes at 16+3 may be 1.25x, and the code alone takes 1.1875x. The directory, padding and any
rewrite of a mixed segment share the rest. Chunks grow in steps of 4 KiB, so a stripe grows in steps of 64 KiB
at 16+3: rounding a 1 MiB stripe up wastes 3% on average. A segment that holds two slides must be compacted
when one expires, and a segment that holds one is freed without a write.

## Choice

`segment.PackStripe` gives a slide its own stripe as soon as it fills the smallest chunks (see the last section). Smaller groups are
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

## Many scanners on one shard

The first real runs met the target of 1.25x with 8 scanners, and missed it with 100. With a window of one stripe, 25 slides
in a shard each had 80 KB staged, so every segment held them all.

24 nodes, `--shards 4 --chunk-size 128KiB`, and `turnover --mode batch --batch-tiles 8 --size 400MiB
--slide-tiles 300 --scanners 100 --rate 16000`. One run each, counted by the kernel:

| Packing | Compaction | Amplification | Dead after turnovers 2 to 5 |
|---|---|---|---|
| By slide, one stripe staged, chunks from 64 KiB | First version | 1.254 | 17 to 22% |
| Arrival order | Current | 1.191 | 19 to 23% |
| By slide, one stripe staged, chunks from 16 KiB | Current | 1.198 | 14 to 18% |
| By slide, a window that follows the slide count | Current | 1.198 | 0 to 1% |

Arrival order writes no more than the others only because this workload expires slides in the order of
their arrival, and compaction defers segments whose deletes continue. Expiry in another order was not run.

The window is two thirds of a stripe of 512 KiB chunks for each slide that is still arriving, at most 128 MiB.
Up to 6 slides in a shard with 2 MiB chunks, that changes nothing. It costs staging: 119 MiB against 4 MiB
in the last two rows. It returns to one stripe when a journal is half full or the shard is idle.

- Counting all slides in the window would widen it without limit for small slides that arrive one after
  another. Only slides with tiles in both of its last two quarters count.
- Sealing half of the window at once had so many stripes in flight that single turnovers read 1.10x to
  1.35x. A quarter gives 1.12x to 1.27x. The cumulative figure is the same.
- Flat keys have no slide to pack by. With 8 scanners and only 17 slides stored, they cost 1.197x with 11 to 17%
  dead. Dead space there is the slides that were written together with the oldest one.

With about 165 slides stored, the same flat keys cost 1.22x with 3% dead on average and 6% at most (24 nodes, default chunks). So
the dead share is about half of the slides that arrive together divided by the slides stored, and falls as the store grows.

## Numbered slides

Routing takes `0017` in `slides/0017/16/3_4.jpeg` for a coordinate, so all such slides are one locality and were packed in arrival
order. The routing function is a stored format, but packing is not. `identifySlides` treats a locality's directories as slides if 2 to
64 of them arrive at once at similar rates. Levels of one slide differ by a factor of four, and columns are more or arrive in turn.
Splitting by directory always would have given the small levels of different slides one stripe, and each column its own.

24 nodes, default chunks, 2 GB stored in slides of about 10,000 tiles, 8 scanners, slides expired in random order, 3 turnovers:

| Packing | Amplification (kernel) | Mean dead |
|---|---|---|
| By locality | 1.364 | 48% |
| By numbered directory | 1.194 | 1% |

## Restaging raced with seals

300 scanners on an overloaded machine cost 1.34x before any delete, though the stored stripes had the usual 1.20x. Interleaved slides leave
payloads sparse, so under journal pressure they are restaged. A seal could start meanwhile, and then found its tiles moved: its stripe was dead at once.
The first guesses, narrower stripes and duplicated chunk writes, did not fit the stored size or the few orphans. The two jobs now exclude each other.

| 24 nodes, 3 GiB, one turnover, one run each | For each sealed byte | `journal_move` on the SSDs |
|---|---|---|
| Before | 1.33 | 2.0 GiB |
| After | 1.27 | 4.3 GiB |

The second run was less overloaded, so the SSD figures may not be comparable. At a rate that the machine sustained, the cost was 1.23x.

## The rest of the cost under overload

A temporary patch logged each stripe. 24 RAM-backed nodes, 300 scanners, 2 GiB and one turnover, at 60,000 operations a second. On 16 cores nothing
was refused. On 3 cores at idle priority, requests stalled for 20 to 32 s, and tens of thousands had an unknown outcome.

| Capacity bytes for each sealed byte | 16 cores | 3 cores | 3 cores, a deposed leader stops its chunks | 3 cores, a quorum confirms the leader before each stripe |
|---|---|---|---|---|
| Code, directories and padding of the stored segments | 1.196 | 1.197 | about the same | about the same |
| Stripes whose leader was deposed before it had committed them | | up to 0.04 (38 stripes of 1,207) | 0.01 (12 of 1,030) | 0.06 (71 of 1,409) |
| Compaction | 0.001 | 0.034 | 0.033 | 0.039 |
| Total | 1.201 | 1.276 (1.246 in another run) | 1.254 | 1.328 |

No stripe was narrow, and no chunk write failed. Segments were 4 to 6% dead before the first delete, from puts that the generator repeated after an unknown outcome. So the
workload had become one with overwrites, and with prefix deletes that stop halfway, and compaction reclaims those as it should.

Both changes were removed again. Leadership ends during or after the write, so the confirmation caught 7 stripes, and stopping saved 38 chunks, or 0.003.
The totals differ by the number of elections, which the starvation decides. A new leader could adopt such a stripe only by giving up the rule that frees
orphans: a chunk of an earlier term can never commit.
