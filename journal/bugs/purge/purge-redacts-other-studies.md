# `purge --prefix study-1` erased names of `study-10` from the audit log

- **Found by:** the operator tester, a model.
- **How it showed:** Three records of a deleted slide of the held `study-10` lost their name.
- **Cause:** The request to the shards had only a plain prefix, and the redaction ignored holds.
- **Fix:** A trailing field says that the prefix is a whole name. The leader sets it too if the credential's scope lacks the longer names, and never redacts a held name.
- **Test:** `TestPurgeOfNameKeepsLongerNamesInAuditLog` in `internal/testing/simtest`.
- **Cost:** None. A leader of version 2 ignores the field.
