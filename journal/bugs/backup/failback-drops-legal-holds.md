# The failback to a rebuilt main site drops every legal hold

- **Found by** a tester, a model.
- **How it showed:** Both sites had no hold after the documented steps, and a held tile was deleted at both.
- **Cause:** The steps copied no holds back. The follower then released each copied hold that its new source lacked.
- **Fix:** A follower releases only a hold that its present source has had: the reason ends with a hash of that source, or the hold was set again since the last reset. The failback copies holds, settings and credentials.
- **Rejected:** Rewriting the reason for a new source: setting a hold again changes only its version.
- **Test:** `TestFollow/failback`.
- **Cost:** A hold that was released at a source before its forced recovery must be released at the backup by hand.
