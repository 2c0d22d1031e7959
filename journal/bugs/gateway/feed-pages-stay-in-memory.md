# Each connection kept its last page of the feed in memory

**Found by** a tester (a model). 3,900 readers each read one page and kept their connections: the gateway had 3.2 GiB, against a bound of 2.5.

**Cause.** `writeJSON` encoded into the response's buffer, which fasthttp keeps with the connection, and nothing was reserved for a page.

**Fix.** `writeBody` passes the body without a copy, and counts it until it is sent. The comparison of ETags, the configuration and the audit log use it too, and `ListBuckets` counts its response.

A reservation for the fetch cannot be held by thousands of waiting readers. So a reader waits for a page of at most 16 KiB, which needs none. If more remains, the gateway reserves 32 MiB and fetches the rest.
Only four readers do so at a time, because a busy feed would otherwise hold the work memory of listings.

**A mistake in the first fix,** found by a tester (a model): every page of present slides counted as large, so the query of one slide waited for 5 s behind the readers that caught up. A small page now has up to 16
present slides, and the larger ones have four slots of their own.

**Result.** The tester's script: 636 MiB.

**Cost.** A large page takes two calls. A leader of an earlier release ignores the small limit.

**Tests.** `s3/changes_memory_test.go` and `TestSmallPagesOmitNoChange`.
