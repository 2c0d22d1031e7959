# `purge --all` checked the audit log's names one at a time

- **Found by:** a tester, a model: 22 to 175 s with 6,000 live slides.
- **Cause:** the redaction asked for one listing for each name, inside the decoding of a batch.
- **Fix:** it first collects the names of up to 4 MiB of batches, and lists 32 at a time. With 1,000 slides, the simulated purge takes 0.79 s instead of 1.80 s.
- **Cost:** each batch is decoded twice. The number of listings is the same.
- **Test:** `TestPurgeOfABucketDoesNotCheckItsLiveSlidesInTurn`, which fails with one listing at a time.
