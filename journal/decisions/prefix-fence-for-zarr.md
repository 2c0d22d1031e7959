# Zarr's delete_dir fences the prefix, and then deletes by key

## The problem

`delete_dir` listed and deleted keys. Another process's failed put of a new key was in no listing, and
[appeared later](../bugs/python/zarr-failed-set-outlives-delete-dir.md). A prefix delete stops such a put, by the floor of its locality.

## Options

| Option | Verdict |
|---|---|
| Expose `DeletePrefix` at the gateway, as first planned | Rejected by reading. It has any number of slices in any shards, each with a new fence, so no ticket covers it. A copy that a proxy holds or resends would delete the *new* array, which is worse than the bug. |
| The same with `modifiedBefore` | Rejected: it depends on clocks, and raises no floor. |
| A `DeletePrefixRequest` that matches no key, which version 2.1 would serve | Rejected: it reaches only one shard of a split locality. |
| Expose only the floors: `FencePrefix` | Chosen |

The fence changes no tile. A lost response is retried like a read, and a late copy costs running puts a new ticket. The deletes
still have tickets, and pass scopes, legal holds and the audit log key by key. Only a failed fence is audited. The prefix is the value of the
subresource, so a Version 2 signature covers it. A writer without `delete` may fence, since `overwrite=True` on an empty directory worked for it.

## Cost

One more request for each `delete_dir`: a log entry in the catalog's shard, and a call to each shard of the prefix. The method is new, so it
needs level 3. Before that a gateway answers 501, as one of version 2.1 does, and the store deletes the keys of its own failed sets as before.
