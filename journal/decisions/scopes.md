# What a prefix selects

## Problem

`study-1` was a byte prefix, so a token, a credential or a delete for one study included `study-10`.

## Options

| Option | Why not |
|---|---|
| Requiring a final slash | A Deep Zoom slide is `NAME.dzi` beside `NAME_files/`, so no directory holds exactly one. |
| Ending a name at any punctuation | `study-1.5` and `study-1_b` are other studies. |
| A flag in new credentials and tokens | The existing ones would keep leaking, and a node of the last release drops the flag when it rewrites the record. |
| A whole name, with a fixed list of suffixes, for old and new ones | Chosen. A credential for a part of a name stops working, which the changelog says. |

A listing or a prefix delete needs a stricter check than a key: `study-1` is a key of the scope, but as a prefix it reaches `study-10`.

A purge still erases by byte prefix. Erasing too little would be a leak, and erasing a neighbour's deleted tiles early only costs writes.

## A mistyped purge

A study that is deleted whole leaves nothing to match: its segments are freed at once, and its catalog records go after 5 s. So neither a count of
erased tiles nor the catalog, which was the first idea, tells it from a typing error. A stored record of deletions would keep what a purge must erase.
The replicas of the catalog instead remember hashes of recently emptied directories, in memory. Without a match the command warns, and does not say
"complete". It still exits with 0: the erasure did run, and a script that repeats a purge until 0 must end after a restart too.
