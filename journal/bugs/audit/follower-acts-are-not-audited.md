# The audit log omits a follower's acts

- **Found by** a tester, a model.
- **How it showed:** No record named a copied credential, or a denied follower.
- **Cause:** The follower's request had no audit wrapper, and `fail_over` recorded only its arguments.
- **Fix:** Claims and denials are recorded as `follow`, and each change of the copied credentials or settings as `store_standby`. `fail_over` names what it has put in force.
- **Test:** `TestFollow/audit`.
