# Any credential read directory names from the shard boundaries

- **Found by** a tester, a model.
- **Showed as:** `Client.FetchMap` gave a credential for another bucket four boundaries such as `slides\x00patient-jane-doe/69`.
- **Cause:** the map was filtered for buckets and rules, but not for ranges.
- **Fix (level 4):** `Credential.MaskBoundary` cuts a boundary after the first byte that leaves the scope. Clients of version 3 need no change, because leaders translate:
  a restore names ranges, so its leader accepts the masked start and empty ranges, and answers with the masked end. A denial now precedes "wrong shard", since a client cannot route foreign keys.
- **Rejected:** numbering the masked boundaries, to keep ranges non-empty. A split changes the numbers, and a running restore would then go to the wrong shard for good.
- **Remains:** the hash of the directory, and one byte. A credential sees the boundaries within its scope even if it may only write, because it needs them for routing.
- **Cost:** a copy of the shard list for each map that a scoped client fetches.
- **Tests:** `TestMaskedBoundariesRouteTheKeysOfAScopeEquallyAndHideAllOthers`, `TestScopedClientGetsNoForeignNameWithItsMap`.
