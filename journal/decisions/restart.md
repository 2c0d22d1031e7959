# Restart and index size at 333 million entries

**Problem.** A full-scale node must serve within 10 s of its start, with at most 64 B for each index entry.
Only 5 million entries had been run. The benchmarks and their final figures are in `docs/scale.md`.

## Restart

| Version | One node | All five |
|---|---|---|
| First runs | 27.3 s, 18.8 s | 21.0 s, 14.2 s, 16.3 s, over 30 s |
| No compaction during Open | 6.3 s, 6.5 s, 5.8 s | 6.3 s, 6.1 s, 5.7 s |

The first guesses were the replay of the log and a small cache. Goroutine dumps showed 21 s inside
`pebble.Open`. Its scheduler has a 100 ms ticker, which starts a compaction if Open is slow, as it is from a cold
cache, and Open then waits for that compaction. A small index never shows this. Our scheduler grants
nothing until Open has returned, and has no ticker.

The rest is mostly the journal, which Open reads whole: 3.5 s for 1.3 GiB. The default size was 4 GiB, which alone
takes 10.7 s at 400 MB/s, so it is now 2 GiB. Reading only frame headers would not help, because single puts make
frames of a few blocks. A summary at the end of each extent would remove the dependency; it was not built.

## Size

A wrong guess: the first fills showed 63 B for each entry, so Zstandard was tried. But they counted both the staged and
the sealed version of a tile, before any compaction. Without duplicates (200,000 entries):

| Blocks | Bytes for each entry |
|---|---|
| MinLZ, 4 KiB (kept) | 50.1 |
| Pebble's "balanced" profile, which uses Zstandard where it gains 20% | 50.2 |
| The same with 8 KiB | 49.6 |

28 of those bytes are checksums, the MD5 and offsets.

## Write amplification

A slide is a run of 1.5 MB at a random position in the key space, so tables of about that size might overlap less. They
did not: 30 million entries wrote 198 B each with tables of 16 and 32 MiB (kept), and 212 B with 2 and 4 MiB.
What solved the 500 to 790 B at full scale is in `pebble.md`.
