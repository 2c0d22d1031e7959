# Two self-copies both passed `x-amz-copy-source-if-unmodified-since`

- **Found by** a fixer, a model, by reading. In the simulation both of two racing changes succeeded.
- **Cause.** The gateway checked the date, and committed on the MD5 alone, which a change of attributes keeps.
- **Fix.** The write carries the date in its `Timing`. The leader waits for the key's accepted writes and compares; the fence covers later ones. The log format is unchanged.
- **Rejected.** A `Head` after each fence. A fence counts accepted writes, and a read sees only the applied ones.
- **Tests.** `TestOnlyOneRacingAttributeChangePassesItsModificationLimit`, `TestSelfCopyCommitsWithItsSourceDate`.
- **Cost.** One index lookup for such a copy.
- **Not covered.** A leader of version 2 ignores the date. The header has whole seconds, so a change in its own second passes.
