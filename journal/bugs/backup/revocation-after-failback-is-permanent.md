# A credential that was revoked after a failback's reset was never copied again

- **Found by** a tester (a model), as a lead. `TestFollow/revoked` reproduced it: the next failover did not enable the scanners' key.
- **Cause:** Only the reset that ends a failback forgot revocations. With its last two steps in the other order, the hash stayed.
- **Fix:** The bucket's record says that it has failed back (level 4). A revocation then gets no hash, unless a bucket of the credential is in a failover. It still removes the stored copies, so only a source that still has the key can bring it back.
- **Rejected:** A reset that disables the credentials by itself would lock out a site that only wanted to clear the state.
- **Test:** the end of `TestFollow/revoked`, which now has a cluster of its own.
