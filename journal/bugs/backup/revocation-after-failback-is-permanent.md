# A credential that was revoked after a failback's reset was never copied again

- **Found by** a tester (a model), as a lead. `TestFollow/revoked` reproduced it: the next failover did not enable the scanners' key.
- **Cause:** Only the reset that ends a failback forgot revocations. With its last two steps in the other order, the hash stayed.
- **Fix:** The bucket's record says that it has failed back (level 4). A revocation then gets no hash, unless a bucket of the credential is in a failover. It still removes the stored copies, so only a source that still has the key can bring it back.
- **Rejected:** A reset that disables the credentials by itself would lock out a site that only wanted to clear the state.
- **Test:** the end of `TestFollow/revoked`, which now has a cluster of its own.

## The first fix enabled a revoked key

A tester (a model) ran a second failback. The main site's reset had set the flag too, so a key that was revoked there came back with its failover.
The exemption now ends when a follower claims a bucket of the credential. A later revocation is permanent again: it is the same request as that of a leaked key, and enabling that one is the worse error.

## The main site's reset forgot its own revocations

The same tester revoked a key at the main site before the reset of a second failback, and that site's failover enabled it again. That was older than the fix above.
The map now lists the keys that a failover has added (level 4), and only their revocations are forgotten or exempt. A main site that was rebuilt from the backup has all its keys from a failover,
so its reset still forgot their revocations.

## A rebuilt main site

The requests at that site equal those that end a failback: a revocation, a reset, and a follower whose source has the key. Only the time differs: a failback ends after the source's failover.
A reset now only marks the revocations. The follower sends its source's `failed_over_at` with the credentials, and only those from after it are forgotten (`TestFollow/revoked-rebuilt`).
That compares the clocks of two sites. If the source's is ahead by more than the pause between steps 3 and 5, the keys stay revoked at the backup, which is the safer error.
A key that is revoked only at the site that no longer serves cannot be told from step 5, and is still valid at the other site anyway.
