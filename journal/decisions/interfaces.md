# The slowest cells of each interface

**Problem.** Only S3 and batch throughput had been measured. `test/measure/interfaces.py` times every operation, size and client;
[measurements-version-1.md](../measurements/measurements-version-1.md#each-interface) has its tables. Four S3 clients are in [ssd-journal-commit-window.md](ssd-journal-commit-window.md).

## Changes

Files a second, RAM-backed, on an idle 32-core machine, in alternating runs. Unrelated changes lie between the two commits too.

| Cell | Cause | Change | Before | After |
|---|---|---|---|---|
| tar, 6 KB | The gateway read a batch, and then stored it | It reads the next batch meanwhile, if no other request waits for that memory | 21,900, 34,900, 37,900 | 55,900, 55,000, 63,700 |
| tar, 256 KiB | The same | | 1,190, 1,530, 1,610 | 2,010, 2,170, 2,380 |
| `import`, directories of 2 files | A batch ended at the first new directory after 1 MiB, so a shard got a few files in each request. Each directory woke four goroutines. | Only a large slide ends a batch, and a small directory is read inline | 33,100, 39,200, 38,500 | 54,600, 57,400, 59,600 |
| `import`, 256 KiB | Page faults of new buffers were 57% of the command's CPU | Buffers are reused, unless an attempt failed | 2,440, 3,430, 3,050 | 3,090, 3,600, 3,270 |
| `import`, 6 KB | The same, 15% | | 30,300, 87,400, 89,000 | 85,500, 94,100, 88,800 |

The last two gains are within the noise. Eight batches are in flight, so a tree of 400 MiB reuses only a third of its buffers.

A wrong guess: full batches of tiny directories would be sealed directly. Each shard's part is still under the smallest stripe, so it is staged.

## Left as they are

| Gap | Why |
|---|---|
| A prefix delete of tiny directories does 20,000 of them a second | Each is a request. Requests for several would help only while there are far fewer shards than the 1,024 prefixes of a catalog page. |
| A prefix delete of one flat directory does 200,000 tiles a second | Its slices run in order. That is eight times the fleet's peak of deletes. |
| A listing takes 0.13 s just after a million keys under its prefix were deleted (busy machine) | It steps over their tombstones until the index compacts them |
| `export` | 80% of its CPU is the file system's, for creating and writing files |
| rclone uploads tiny directories at half its usual rate | Not traced. Each new directory costs a commit in the catalog before its first put. |
