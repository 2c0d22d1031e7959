# Puts in the root suspend a follower that copies numbered directories under a prefix

- **Found by** a tester, a model.
- **How it showed:** A round of 13 puts took 42 s, and counted 120,000 tiles as deleted.
- **Cause:** `1000/` is a slide in the root of the source, but a part of `site-a/` in the destination.
- **Fix:** The listing of the root leaves those out, scans list them separately, and only confirmed deletes are counted.
- **Test:** `TestFollow/numbered`.
