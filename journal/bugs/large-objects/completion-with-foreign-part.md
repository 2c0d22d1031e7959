# A completion commits a part of another upload (E3)

- **Found by** the clients tester, a model.
- **How it showed:** `CompleteUpload` returned nil, and replaced a good object by an unreadable one.
- **Cause:** A `Part` did not record its upload, and nothing checked the pieces.
- **Fix:** A part names its upload. See also bugs/large-objects/object-with-missing-pieces.md.
- **Test:** `TestCompletionRefusesAPartOfAnotherUpload`.
- **Cost:** None.
