# One owner of index entries

## Problem

The slide index and undelete give an entry new forms. But `read_steps.go` drove the entry cache and the read-ahead, the write path the
key filters and the prefetch, and `state` and `jobs` encoded, decoded and compared raw entries in five places.

## Decision

`tileindex` has all of it. The caches and the encodings are unexported, and `forbidigo` refuses its record kinds elsewhere.

| Need | Interface | Where a new form of entry goes |
|---|---|---|
| Lookup | `TryLookUp` (never blocks), `LookUp`, `LookUpAll`; `Read` for one fixed state | `Reader.FindEntry`, `HasKey`, `ReadRecord` |
| Scan | `Scan`, `List` | `Reader.Seek`, `Next`, `GetEntry` |
| Commit | `Update`: `Request`, `Load`, `NoteChange`, `Write`, `Commit` | `loadRecord`, `writeRecords` |
| Split | `Export`, `ImportRecord`. From level 3 on, the encoding starts with a version. | `export.go` |
| Checkpoint, restore, purge | `StoredRecord`, whose value starts with its version; `state.Snapshot` | `stored_record.go`, `erase.go` |

A Go interface with five methods was the first idea. It has one implementation, and 50 callers need several lookups in one fixed state,
so `Index.Read` with a `Reader` stayed. A batch lookup through a callback would have allocated for each single read; `LookUp` does not.

## Evidence

Seeds 1 to 6 of `TestRandomFaults` gave the same summary and the same coverage counts before and after (45,763 operations, 66 splits, 243 snapshots).

Node CPU for each get, in µs: five real nodes on tmpfs, `bench get --concurrency 4`, 300,000 tiles of 200 B, three alternate runs on a
machine with other load. The ranges overlap, and are too wide to show a change of a few percent.

| Mode | Before | After |
|---|---|---|
| single | 204, 197, 204 | 160, 217, 216 |
| batch | 41, 34, 37 | 33, 38, 36 |

## What the slide index must still solve

`Update.Load` and the scans of the slide records run in the apply, and read `Info` (size, time, MD5). If those move to hard disks, the apply must not wait for them.
