# How an export becomes durable

**Problem.** `syncfs` returns 0 without asking a FUSE server. After a power failure, 200 of 200 exported files were empty.

Files of 6 KB a second, by a test program with 8 batches of 1,000, on the ext4 of a busy virtual machine, three runs:

| Option | Files a second |
|---|---|
| One `syncfs` at the end (wrong on FUSE) | 25,000 to 28,100 |
| Write and sync each file, 32 at a time | 3,800 to 5,400 |
| **Write a batch, then reopen and sync each file, 32 at a time** | 11,700 to 13,200 |
| The same, 128 at a time | 12,600 to 14,300 |
| The same after a `syncfs` for each batch | 16,500 to 20,100 |

The first guess, that concurrent syncs would share commits even between writes, was wrong. A `syncfs` for each batch also flushes other programs' data, and is not portable.
Detecting FUSE was rejected, because the next file system with this behaviour would lose data silently.

`export` of 40,000 tiles fell from 19,000 to 23,800 files a second to 10,800 to 12,600. Manifests and all ancestor directories are synced too.
