# `import` changed the ETag of an object whose last part is empty

- **Found by:** the operator tester, a model.
- **How it showed:** the copy had a plain MD5 in place of `...-2`.
- **Cause:** `OpenPart` took a missing `Content-Range`, and a first part of the whole size, for a source without parts.
- **Fix:** it accepts an empty response for the last part, and the whole size for the first of two. The completion still checks all offsets.
- **Test:** `TestImportBucket/empty-part`.
- **Cost:** none.
