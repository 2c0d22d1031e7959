# `init` with unmounted disks made the new cluster erase them (B10)

- **Found by** the maintenance tester, a model.
- **Symptom.** Every SSD was replaced, and `init` ran before the capacity disks were mounted. 10 s after the reload, all 87 chunks were freed.
- **Cause.** `CheckUnused` took any error for "unused". The new cluster had the configured cluster ID and the same node IDs, so it accepted the old labels.
- **Fix.** `CheckUnused` refuses a disk that it cannot read, one with chunks behind a damaged label, and a missing one without `may_format`. With `may_format`, an unmounted disk looks new, so `Bootstrap` also
  adds a random suffix to the cluster ID, and the old labels never match.
- **Tests.** `TestInitWithUnmountedDisksKeepsTheirChunks`, `TestDiskWithChunksAndNoLabelIsNotUnused`.
- **Cost.** Every listed disk must work during `init`. A node of an earlier release with `cluster_id` set does not match the longer ID of a new cluster.
- **Failed attempt.** Adding the suffix always failed `test/upgrade`. It is left out if a founder runs an earlier release.
