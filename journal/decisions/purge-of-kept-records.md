# Keys in the records of dead segments

A dead segment's record stays while one of its nodes is down, so that the leader can free that chunk later. The record has the segment's first
and last key. A purge compacted the index while such records existed. If the node returned in time to confirm the erase, the purge reported
completion with whole keys in the index: 11 of 14 runs with one restart. If the node stayed down, the other nodes kept the keys.

| Option | Why not |
|---|---|
| Remove the record in a purge | A node that was only cut off does not sweep its old chunks, so they could leak until it restarts. |
| Store only the localities of the two keys | A directory's name identifies a patient as well as a key does, and old records keep their keys. |
| Report the purge as incomplete | True, but the reachable nodes would keep keys for as long as one node is down. |
| Replace the keys when the record is first kept | Chosen. |

A relocation without moves rewrites the records that it adds, so this needs no new operation and works at level 1.
