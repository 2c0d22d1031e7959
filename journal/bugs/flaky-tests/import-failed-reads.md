# `TestImportBucket/reads` timed out on its own mock source

- **Found by:** a run with the race detector at a load average of about 100. The import got no response header for the 5 MiB object within its timeout of 3 s.
- **Cause:** inferred, not reproduced. For each attempt, the mock copied the whole object into a growing buffer before it sent a byte.
- **Fix:** the mock streams the response, and cuts it at the same byte. The timeout and the assertions are unchanged.
