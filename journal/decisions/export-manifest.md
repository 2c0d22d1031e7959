# Attributes and unusual keys in an export

## Problem

`export` wrote only contents, so a tile with `Content-Encoding: gzip` came back as other content. Directory markers and keys that are no paths failed.

## Options

| Option | Why not |
|---|---|
| Extended attributes | `cp`, `tar` and `rsync` drop them by default, silently, and some file systems have none. |
| A sidecar for each file | The AWS CLI gives every tile a checksum, so it doubles the number of files. |
| One manifest for the export | An import would hold all of it in memory, and a subdirectory could not be moved or imported alone. |
| Percent-encoded file names | They change ordinary names, and exceed 255 bytes sooner. |
| One manifest for each directory | Chosen. An import already holds one directory's entries. |

Batches of one directory finish in any order, so records are appended, and a file's last record applies. A repeated export therefore replaces
stale attributes, and grows the manifest. A record has the MD5 that its checksum belongs to, so an edited file loses the checksum and not its readers.
When a key is both a file and a directory, the file keeps its name, because a listing reaches it first.
