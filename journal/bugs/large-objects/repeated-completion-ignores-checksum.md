# A repeated completion ignored its checksum and size

- **Found by:** the connectors tester, a model, by reading.
- **Showed as:** a second CompleteMultipartUpload with a wrong `x-amz-checksum-*` or `x-amz-mp-object-size` got 200.
- **Cause:** a repetition was compared with the object only by the ETags of its parts.
- **Fix:** it passes the same two checks as the first request.
- **Test:** `TestLargeObjects/repeated_completion`.
- **Cost:** none.
