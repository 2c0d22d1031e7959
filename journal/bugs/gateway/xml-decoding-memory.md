# XML bodies took a gateway past its memory bound

- **Found by:** the stress tester, a model.
- **How it showed:** 300 DeleteObjects requests with 222,000 entries each took it to 3,300 MiB.
- **Cause:** only the bytes of a body were reserved, and any number of elements was decoded. Completions and bucket configurations had the same defect.
- **Fix:** decoding stops at 100,000 elements, and its worst case is reserved first, in a pool apart from that of bodies. DeleteObjects reserves its response before it deletes.
- **Test:** `TestXMLElementsAreLimitedWhileDecoding`.
- **Cost:** large documents wait for each other, and get 503 after 5 s.
