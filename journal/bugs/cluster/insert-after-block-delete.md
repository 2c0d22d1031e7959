# Replicas counted a slide's partitions differently

Seed 2 of `TestRandomFaults` at one commit had 5 tiles in a partition of 6, on a follower that had lagged. A recount after each update found the group of entries: a partition's split,
the delete of the slide's blocks, and a put of one of their keys as an insert. The apply loads each key once for the whole group, and took the insert's key for absent without a read,
because no earlier operation had requested it. The split then missed that tile. No tile was wrong, but replicas differed by their batching.

An update that removes blocks now reads such keys. The model test has that sequence, and `insert-after-block-delete` plants the bug.
