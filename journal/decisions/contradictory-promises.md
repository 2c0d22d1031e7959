# Four promises that contradicted each other

| Row | Stronger sentence | Outcome |
|---|---|---|
| X9 | An error in a batch read can never pass for a complete answer. | It holds for HTTP, the Python package, `import` and `archive=tar.gz`. For a plain tar that is piped without a check of the HTTP client, [no server can keep it](../bugs/gateway/killed-gateway-cuts-between-members.md): the format that the requirement demands has valid prefixes. No document of the product has the stronger sentence. |
| X39 | The feed has every acknowledged change. | The exception for a put that a concurrent delete hides is needed; see below. Both documents and `ReadChanges` now state it. |
| X42 | `Head` reads no capacity disk. | An MD5 has 16 bytes that do not compress, so five SSDs would need 80 bytes for each tile, and the target is 16. The comment now agrees with the manual. |
| X45 | dask 2025 is supported. | The product was [fixed](../bugs/python/withdrawn-dask-task-overwrites.md), and the weaker sentence is gone. An interrupted `dask.threaded.get` of 2025.1.0 undid no later write in one run on real nodes. |

## The attempt for X39

A put that may have been abandoned must not follow a later delete. It can only be refused, or be ordered just before the delete, where it has no log entry and so no event.
The attempt let only a put supersede a put. In the simulation, eight putters and some deleters shared one key for 5 s:

| Putters | Before: puts, refused | Attempt: puts, refused |
|---|---|---|
| Prompt, beside eight deleters | 2,764, 0 | 2,544, 0 |
| Late behind a proxy, beside one deleter | 3,210, 5 | 2,570, 7 |
| With a clock that is 3 s slow, beside eight deleters | 4,422, 0 | 16, 16, each after 4 s |

So it refused ordinary writes. An event without a change was rejected by reading: its reader would find nothing, and `changed` would end a slide's completion.
