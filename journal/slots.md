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
(`TestMixedSizesFillTheDisk`). Rounding to a unit costs half a unit for each such chunk besides.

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
