# Scanner upload: resume by comparing ETags, and send only finished slides

**Problem.** At a round trip of 30 ms, rclone stored 57 tiles a second, `import` needed every node's port, and nothing built for Windows.

Only the chosen options were built, so the others have no numbers.

| Question | Rejected | Chosen |
|---|---|---|
| What is stored? | A listing needs `list`. A local state file is wrong after a delete. | `POST ?compare`, with `write` or `create`. It reveals a key's existence and whether an ETag matches, as a conditional put does. |
| When does a watch send? | Each file as it appears: a create-only credential could never replace a partial one. | The whole slide, after the evidence |
| Other content under a stored key | Overwriting mixes two specimens. | The slide is refused before any write. |
| Rename | Observing it: polls miss renames, and inode numbers are reused. | The user states it, by `--renamed`. |
| Windows | Porting `client` needs `rpc`, `rawsocket` and `device`. | `cmd/stripeseal-scanner` |

A wrong guess: that a head shows lost content. It does not, so `compare` also scans with locations (`FindLostTiles`).
A second one: that such a scan shows every loss. A simulation with three wiped machines showed that it missed broken stripes, so a repeated upload completed an unreadable slide. `ScanRequest.ChecksStripes` fixes that.

An independent check then found two overwrites of another specimen. The gateway cleans the names in an archive, so `plain//` compared other keys than it wrote; such prefixes are refused.
And a comparison before an unconditional put let two scanners both succeed in 30 of 32 races; the puts are now create-only. A local marker also no longer skips the descriptor's check.

**Result** (`test/measure/upload.sh`, throttled, RAM-backed): 25,107, 26,255 and 26,747 tiles a second, and 1.258x on all devices. With a killed gateway, 21,721.
A stored slide of 50,000 tiles is verified in 1.3 s. Nothing was tuned.

## Open

- Untested: `--renamed`, `--marker` with `*`, compressed and sharded Zarr chunks, a real Windows or macOS. The simulation has no HTTP, so it runs only `FindLostTiles`.
- Repair under a retention needs a put with `If-Match`. IIIF and Zoomify get a marker in each directory of tiles.
- `--replace`, which must delete the old slide's other keys. Resuming a large file's parts in a new process. Smaller batches on a link that breaks often.
- A repeated run, or a restarted watch, puts each marker again, because `compare` does not say whether a slide is complete.
- `import --complete` and tar uploads also complete a directory that has a file beside a pyramid. `upload` does not.
- The Go client does not build for Windows. Some errors of `s3client` say "source" in an upload.
