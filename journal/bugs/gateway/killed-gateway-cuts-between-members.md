# Tar programs accepted the archive of a killed gateway (row 22)

- **Found by:** the developer of batch reads, a model.
- **How it showed:** with 300-byte tiles, GNU tar 1.34 accepted the stream after 4 of 14 kills of a gateway process. With TLS it accepted 14 of 14. With the fix it accepted none of either, on loopback.
- **Cause:** a chunk ended at a member's boundary, and the kernel stops a blocked write at any byte. GNU tar accepts an end anywhere in either header block of a member, and `tarfile` anywhere in the first.
- **Fix:** every write is one chunk that ends inside content or after the first block. The gateway first waits until the socket is writable, and writes at most a sixth of its buffer or one TLS record, so the kernel takes it whole.
- **Test:** `TestKilledGatewayCutsAnArchiveWhereTarFails` in `internal/gateway/s3`.
- **Cost:** one more copy in the gateway and in the Python package, and two more system calls for each chunk of 128 KiB, or 12 KiB with TLS.
  The medians of curl for tiles of 20 KB, in three alternating runs on a busy shared machine, fell from 960 to 1,118 MB/s to 865 to 1,010, and with TLS from 554 to 612 to 452 to 536.
- **Not covered:** a failed machine or network, a reset (always with HTTP/1.0), a proxy, and a kernel that is short of socket memory. No server can prevent those: the bytes up to the end of any member
  are a tar without its end marker, and both programs accept that. `TestKnownBugArchiveCutBetweenMembersLooksComplete` shows it. Only another container, such as gzip, would help.
