# A revoked administrator could create a credential when a partition ended

- **Found by:** the fixer of the status bugs, a model, by reading.
- **How it showed:** in the simulation, a node that was cut off missed a revocation. 20 s later that credential sent it a request for a new admin credential, or for a bucket change,
  and the partition ended while the request waited. It succeeded.
- **Cause:** the node authorized the request with its own map, without a [lease](cut-off-node-honors-revoked-credential.md), and then passed it to the control leader under its own identity.
  `unreadable`, which lists keys, did the same with the shards. `credential create` reads the map first and was denied there, but a caller can leave that out.
- **Fix:** a node without a lease gets the leader's map before it authorizes these requests, and refuses them if it cannot. A leader in a minority suffices, so `node remove` still works there.
  A recovery, which must work without a leader, authorizes its caller again after its first survey has installed the newest map.
- **Tests:** `TestRevokedAdministratorChangesNothingWhenAPartitionEnds`, `TestCutOffNodeListsNoUnreadableKeys`.
- **Cost:** one more round trip on such a node. `unreadable` with a credential needs a lease or a control leader.
