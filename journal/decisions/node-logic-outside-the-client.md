# The collector and the expirer leave the client

The public package `client` exported the collector of large objects and the expirer of lifecycle rules, which only nodes run. Shards and recoveries reached
the collector through seven function fields.

| Option | Why not |
|---|---|
| Move the whole implementation to an internal package, and keep aliases in `client` | `go doc` shows no methods or fields of an alias. |
| Export the client's helpers for an internal package that imports it | The public API would grow by about ten methods. |

Packages `object` and `lifecycle` now have the queues, timeouts and decisions. Each defines an interface of the requests that it needs, and `client` implements
it behind one constructor. Sweeping and freeing stay in `client`, because a purge and the deletion of a bucket use them too.

The coverage counts of `TestRandomFaults` for seeds 1 to 6 were identical before and after.
