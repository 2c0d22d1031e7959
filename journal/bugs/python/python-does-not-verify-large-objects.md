# The Python client did not verify large objects

- **Found by** reading, by a model. Reproduced with a proxy that changes one bit: a batch returned the damaged object, and so did `get` for a multipart object.
- **Cause.** The tar member of a large object has no CRC32C, which would have to precede its content. The ETag of a multipart object is no MD5 of the content.
- **Fix.** The client checks the ETag. For a multipart object it reads the size of the first part, and those of the others only if that does not fit.
- **Cost.** One MD5 of the content, and one `HEAD` for an object of several parts.
- **Not covered.** A range has no checksum, as for any tile.
- **Test.** `test_damaged_large_object_is_read_again`.
