# Slots and the slot table

## Problem

Chunks have any size up to the limit, and the mix changes. A capacity disk must take one write for
each chunk and nothing else, and its table must be recoverable from the disk alone.

## Allocation

- **One slot size.** A 4 KiB chunk would take 2 MiB of address space. Not built.
- **Regions bound to a size class.** One surviving chunk binds its region, and a small disk has
  fewer regions than classes. Not built.
- **Runs of units (chosen).** A unit is 1/16 of the largest chunk. A slot is 1 to 16 units in a
  64-unit region, by best fit. Free units merge by themselves, because they are bits in a word.

With random replacement on a full disk, the lowest share of units in use at a failed allocation is
98%, 95% and 91% when 10%, 50% and 100% of the chunks have a random size
(in the test that `TestAnyHistoryFillsTheDisk` has replaced). Rounding to a unit costs half a unit for each such chunk besides.

What failed: taking the start of a run. After a disk of small chunks was emptied, one full chunk
landed unaligned and cost a slot (94 of 95). A slot now takes the aligned end of its run.

## Order of the log and the chunk

Overlapping the two syncs is safe for the chunk, but not for purge: a crash could leave tile bytes
in space that the table believes is clean, and finding them needs a scan of the disk. So the intent
record is durable first, and the completion record rides on the next frame. That is still one
4 KiB SSD write for each chunk or group of chunks. A restart verifies the writes that lack a
completion record, which are those since the last frame.

What failed: discarding a slot before its free record was durable. One crash seed of 600 then
failed the spot check and rebuilt the table, which revived a freed chunk. Each discard now follows a commit.

## Rebuild

A stale header could cover a newer chunk if freed space were split. Verifying every chunk would
read the whole disk. Instead, a freed slot is reused whole or discarded first, so headers never
overlap, and only a duplicate ID is in doubt. Holes are skipped with `SEEK_DATA`: a 16 GiB sparse
file with 10 chunks is rebuilt in 8 ms. A raw device has no holes, so its rebuild probes every free
unit; `Open` waits 5 s and then leaves the rebuild to the background.

What failed: trusting the length in a header. A torn write of a longer chunk into a reused slot left
a block behind the old header, which nothing ever discarded (2 crash seeds of 1,200). The rebuild now
discards the tail of each slot.

## Version 2: blocks and split slots

The units were wrong twice. A slide of 540 KB has chunks of 136 KiB, which took 256 KiB: eight real nodes were full at 44.9%
of their raw capacity. After half of those slides were deleted, the gaps held no 2 MiB chunk, and the cluster was full at
27.2%. The test above hid both, because it counted units and not bytes, and never shifted the mix.

| Option | Verdict |
|---|---|
| Copy chunks to close gaps | Not built. It costs up to one more write of each survivor, and 3+2 has 0.3x of budget. It leaves the rounding. |
| Seal smaller chunks where gaps are small | Not built. A repair must write the size that the stripe has. It leaves the rounding too. |
| Units of 4 KiB in the bitmap | 610 MB for a 20 TB disk, and as much for residue. |
| Free runs in two B-trees, and slots split over runs (chosen) | Memory follows the number of gaps. A split costs 64 bytes for each part, rounded up to a block, and a seek for each part when the whole chunk is read or written. A tile rarely spans two. |

A write takes a freed extent of its size, else the best-fitting run. Only then does it split: the longest runs first, and
the best fit for the rest. The shortest gaps therefore end up as the 5% reserve.

`TestAnyHistoryFillsTheDisk` alternates random size ranges with random deletes, always to the last free slot. The lowest
share of data at a refusal is 93% with 2 MiB chunks and 92% with 128 KiB, and a largest chunk has 5.6 and 1.9 parts on
average. On a reference disk that would be 56 ms in place of 20 (derived, not measured). A disk with a long run never splits.

- **Each part has a full header**, so headers still never overlap, and a rebuild needs no table. A list of runs in the first
  header alone would let a stale header claim blocks that another chunk has since taken.
- **Parts of two writes of one chunk** could be mixed by a rebuild, and the header has no room for a nonce. A split write
  therefore first discards all freed extents and waits for the writes that reuse any, which it needs for its space anyway.
- **The label is upgraded first**, because a scan by units would discard the new slots as garbage. Label recovery covers a torn write of it.
- **A rebuild probes every block** that has no header, in reads that double up to 1 MiB. For a raw device that is one
  sequential read of its free space. It was not timed on a real one.
- **The allocator is built once**, from the sorted slots, after the replay. Removing each slot from the trees in turn would
  create a gap for nearly every chunk on the way.

What failed: counting the reserve in whole largest slots. A disk of 24 chunks stopped up to two chunks early. It is counted in blocks now.
