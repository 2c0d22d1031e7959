# Overlapping or mixed-case `s3_domains` selected the wrong bucket

- **Found by:** a tester, a model, by reading the code.
- **How it showed:** In a unit test with the domains `example.org` and `s3.example.org`, the host `slides.s3.example.org` selected the bucket `slides.s3`. A host in another case selected none, so the first directory of the key became the bucket.
- **Cause:** The first domain that matched case-sensitively applied.
- **Fix:** The longest one applies, in any case.
- **Test:** `TestHostBucketIsBeforeTheLongestDomainInAnyCase` in `internal/gateway/s3`.
- **Cost:** None.
