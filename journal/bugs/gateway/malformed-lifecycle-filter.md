# A malformed lifecycle filter expires the whole bucket (A6)

- **Found by** the S3 tester, a model.
- **How it showed:** `<Filter>scratch/</Filter>` got 200, and became a rule for the empty prefix.
- **Cause:** encoding/xml ignores misplaced text, children and attributes, and keeps the last of repeated elements. DeleteObjects had the same mistake for `Key` and `ETag`. The Go client accepted a rule with both `Age` and `Date`, and ignored the age.
- **Fix:** `xmlStructure` refuses such documents, and `SetBucketLifecycle` such rules.
- **Test:** `TestLifecycleRuleWithAMalformedFilterIsRefused`, `TestDeleteObjectsWithAMalformedKeyIsRefused`, `TestAmbiguousLifecycleRuleIsRefused`.
- **Cost:** These two documents are tokenized twice.
